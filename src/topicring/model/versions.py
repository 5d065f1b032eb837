"""The protocol versions on which messages and log commands are gated (transport/README.md)."""

from typing import Final

# Release 0.6.0 has version 6, and must receive nothing that was added in this one.
PROTOCOL_VERSION_7: Final = 7
