"""Connecting an administrative command to peers, over the peer protocol."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from topicring.model.errors import OutcomeUnknownError
from topicring.model.ring import PeerInfo
from topicring.runtime.environment import SystemRuntime
from topicring.runtime.proxies import ProxySettings
from topicring.transport.endpoint import Endpoint
from topicring.transport.frames import PROTOCOL_VERSION
from topicring.transport.tls import TlsNetwork
from topicring.trust.credentials import Credentials


@asynccontextmanager
async def open_endpoint(credentials: Credentials, timeout: float) -> AsyncIterator[Endpoint]:
    """Yield an endpoint that does not listen, for at most `timeout` seconds."""
    contexts = credentials.create_server_context(), credentials.create_client_context()
    network = TlsNetwork(None, *contexts, ProxySettings())
    local = PeerInfo(credentials.name, "", "", "", credentials.institution, PROTOCOL_VERSION)
    endpoint = Endpoint(SystemRuntime(), network, local, credentials.manifest)
    try:
        async with asyncio.timeout(timeout):
            yield endpoint
    except TimeoutError:
        raise OutcomeUnknownError(f"the peers did not finish within {timeout:g} seconds") from None
    finally:
        await endpoint.close()
