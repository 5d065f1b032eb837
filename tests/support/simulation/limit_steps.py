"""Script steps that set and remove the disk and memory limits of peers."""


def set_available_memory(node, byte_count):
    node.peer.runtime.available_memory = byte_count
    for _ in range(64):  # As large writes would, which cause a measurement.
        node.replica.space.record_command(None)
