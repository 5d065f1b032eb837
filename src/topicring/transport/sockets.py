"""TCP sockets for host names with several addresses, and the share of file descriptors for them."""

import asyncio
import errno
import fcntl
import ipaddress
import resource
import socket
import struct
import termios
from contextlib import ExitStack

import aiohappyeyeballs

from topicring.runtime.proxies import Proxy
from topicring.transport.resolver import Resolver

# Between the starts of the attempts at consecutive addresses of one name (RFC 8305).
CONNECTION_ATTEMPT_DELAY = 0.25

# The host lacks the address or its family, as for `localhost` with IPv6 disabled.
_UNUSABLE_ADDRESS_ERRORS = (errno.EADDRNOTAVAIL, errno.EAFNOSUPPORT)
_COUNT = struct.Struct("i")
_SIOCOUTQNSD = 0x894B  # Like TIOCOUTQ, but without the bytes in flight.


def limit_connection_count(max_count: int, descriptor_share: float) -> int:
    """Return `max_count`, or fewer if that exceeds `descriptor_share` of RLIMIT_NOFILE.

    The shares for unauthenticated connections add up to half of the limit. The other half is
    reserved for links and files.
    """
    soft_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    return min(max_count, max(1, int(soft_limit * descriptor_share)))


async def bind_sockets(host: str, port: int) -> list[socket.socket]:
    """Bind every usable address of `host` to one port, also if `port` is 0. `::` includes IPv4."""
    addresses = dict.fromkeys(await _resolve_host(host, port))
    sockets: list[socket.socket] = []
    failure = OSError(f"host {host!r} has no address")
    with ExitStack() as cleanup:
        for family, _, _, _, address in addresses:
            try:
                bound = _bind_socket(family, (address[0], port, *address[2:]), len(addresses) == 1)
            except OSError as error:
                if error.errno not in _UNUSABLE_ADDRESS_ERRORS:
                    raise
                failure = error
                continue
            sockets.append(cleanup.enter_context(bound))
            port = bound.getsockname()[1]
        if not sockets:
            raise failure
        cleanup.pop_all()
    return sockets


async def connect_socket(addresses: list[aiohappyeyeballs.AddrInfoType]) -> socket.socket:
    """Connect to whichever of `addresses` answers first."""
    return await aiohappyeyeballs.start_connection(
        addresses, happy_eyeballs_delay=CONNECTION_ATTEMPT_DELAY
    )


async def open_tunnel(proxy: Proxy, address: str, resolver: Resolver) -> socket.socket:
    """Connect to `address` through `proxy`, which also resolves its name."""
    loop, head = asyncio.get_running_loop(), bytearray()
    if not (address.isascii() and address.isprintable()) or " " in address:
        raise OSError(f"an address behind {proxy} must be printable ASCII, got {address!r}")
    with ExitStack() as cleanup:
        try:
            addresses = await resolver.resolve_host(proxy.host, proxy.port)
            connected = cleanup.enter_context(await connect_socket(addresses))
            await loop.sock_sendall(connected, proxy.build_tunnel_request(address))
            while not proxy.extend_tunnel_response(head, await loop.sock_recv(connected, 4096)):
                pass
        except OSError as error:
            raise proxy.build_failure(error) from None
        cleanup.pop_all()
    return connected


def count_unacknowledged_bytes(transport: asyncio.Transport) -> int:
    """Return the bytes that the transport and the kernel hold for the other host."""
    return _count_held_bytes(transport, termios.TIOCOUTQ)


def count_unsent_bytes(transport: asyncio.Transport) -> int:
    """Return those of the unacknowledged bytes that have not been transmitted yet."""
    return _count_held_bytes(transport, _SIOCOUTQNSD)


def _count_held_bytes(transport: asyncio.Transport, request: int) -> int:
    if transport.is_closing():
        return 0
    descriptor = transport.get_extra_info("socket").fileno()
    (kernel_count,) = _COUNT.unpack(fcntl.ioctl(descriptor, request, bytes(_COUNT.size)))
    return transport.get_write_buffer_size() + int(kernel_count)


def is_ip_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True


async def _resolve_host(host: str, port: int) -> list[aiohappyeyeballs.AddrInfoType]:
    return list(await asyncio.get_running_loop().getaddrinfo(host, port, type=socket.SOCK_STREAM))


def _bind_socket(family: int, address: tuple[object, ...], is_only_address: bool) -> socket.socket:
    is_dual_stack = family == socket.AF_INET6 and is_only_address and address[0] == "::"
    bound = socket.create_server(address, family=family, dualstack_ipv6=is_dual_stack)
    bound.setblocking(False)
    return bound
