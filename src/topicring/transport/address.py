"""The `host:port` notation of listen, advertised and seed addresses."""

from topicring.model.errors import InvalidRequestError


def parse_address(text: str) -> tuple[str, int]:
    """Split `host:port` or `[IPv6 address]:port`."""
    host, _, port = text.rpartition(":")
    is_bracketed = host.startswith("[") and host.endswith("]")
    if is_bracketed:
        host = host[1:-1]
    is_host_valid = host != "" and "/" not in host and (is_bracketed or ":" not in host)
    is_port_valid = port.isascii() and port.isdigit() and len(port) <= 5 and int(port) <= 65535
    if not (is_host_valid and is_port_valid):
        raise InvalidRequestError(
            f"address must be HOST:PORT or [IPV6]:PORT with a port in 0..65535, got {text!r}"
        )
    return host, int(port)


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
