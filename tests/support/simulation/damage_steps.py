"""Damages the rows in a node's segment files."""

from topicring.curve.interval import KEY_SPACE
from topicring.index.columns import MAX_INLINE_BYTES
from topicring.model.batch import DescriptorBatch
from topicring.model.keys import split_keys
from topicring.replica.row_repair import encode_readable_rows


async def list_segment_paths(node):
    await node.process.run(node.replica.log.request_checkpoint())
    names = {file.ref.name for file in node.replica.state.table.list_files()}
    return sorted(path for path in node.drive.image.tree if path.rpartition("/")[2] in names)


def damage_row(node, fraction):
    """Flip a bit at that fraction of the largest file's live payloads, or else of its hot part."""
    segment = node.replica.state.table._segments[0]
    arrays, offset = segment.arrays, int(fraction * segment.hot_bytes)
    if segment.cold_bytes:
        is_live_and_cold = (segment.states != 0) & (arrays.payload_lengths > MAX_INLINE_BYTES)
        offsets = arrays.cold_offsets[arrays.locations[is_live_and_cold]]
        offset = int(offsets[int(fraction * len(offsets))])
    name = segment.cold.file.ref.name
    [path] = (path for path, _ in node.drive.list_files() if path.endswith(name))
    node.drive.file_system.flip_bit(path, 8 * offset)


def find_unreadable_keys(node):
    rows = node.replica.state.table.select_page(KEY_SPACE, 10_000).rows
    readable = DescriptorBatch.decode(encode_readable_rows(rows), rows.dimensions)
    return set(split_keys(rows.gather_key_data())) - set(split_keys(readable.key_data))
