"""Both clients behind one blocking interface, and a certificate for an HTTPS server."""

import asyncio
import datetime
import inspect

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from topicring import AsyncClient, Client


class BlockingAdapter:
    """Gives `AsyncClient` the interface of `Client`, so that one test covers both."""

    def __init__(self, *arguments, **settings):
        self._client = AsyncClient(*arguments, **settings)
        self._runner = asyncio.Runner()

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        self._runner.run(self._client.__aexit__(*exception_info))
        self._runner.close()

    def __getattr__(self, name):
        async def call_method(*arguments, **options):
            result = getattr(self._client, name)(*arguments, **options)
            return [item async for item in result] if inspect.isasyncgen(result) else await result

        return lambda *arguments, **options: self._runner.run(call_method(*arguments, **options))


@pytest.fixture(params=[Client, BlockingAdapter])
def client_type(request):
    return request.param


@pytest.fixture
def client(client_type, server):
    with client_type(server.url, token=server.token) as client:
        yield client


def write_self_signed_certificate(path, host="localhost"):
    key = ec.generate_private_key(ec.SECP256R1())
    name = x509.Name.from_rfc4514_string(f"CN={host}")
    validity = datetime.datetime(2020, 1, 1), datetime.datetime(2120, 1, 1)
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, *validity)
    alternative_name = x509.SubjectAlternativeName([x509.DNSName(host)])
    certificate = builder.add_extension(alternative_name, False).sign(key, hashes.SHA256())
    pem = serialization.Encoding.PEM
    key_bytes = key.private_bytes(
        pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    path.write_bytes(certificate.public_bytes(pem) + key_bytes)
