"""The protocol versions on which messages and log commands are gated (transport/README.md)."""

from typing import Final

# Release 0.5.0 has version 5, and must receive nothing that was added in this one.
PROTOCOL_VERSION_6: Final = 6
