import random

import numpy as np
import pytest

from tests.support.batches import assemble_batch
from tests.support.builders import build_map, build_record
from tests.support.replica import MANIFEST, generate_rows
from topicring.balancing.actions import Cut, Shift
from topicring.balancing.balancer import Balancer
from topicring.balancing.cuts import find_edge
from topicring.curve.interval import KEY_BYTES, KEY_SPACE, KEY_SPACE_END, KEY_SPACE_START, Interval
from topicring.index.table import DescriptorTable


@pytest.mark.parametrize(("mebibytes", "has_shift"), [((920, 255), True), ((260, 255), False)])
def test_range_with_equal_rows_but_more_bytes_hands_some_over(mebibytes, has_shift):
    middle = b"\x80".ljust(KEY_BYTES, b"\0")
    intervals = Interval(KEY_SPACE_START, middle), Interval(middle, KEY_SPACE_END)
    records = [
        build_record(index + 1, interval, descriptor_count=250_000, byte_count=size << 20)
        for index, (interval, size) in enumerate(zip(intervals, mebibytes, strict=True))
    ]
    balancer, range_map = Balancer(MANIFEST, random.Random(1)), build_map(records)
    actions = [balancer.plan_action(records[0], range_map, now, 0) for now in range(10)]
    cuts = [action.cut for action in actions if isinstance(action, Shift)]
    assert bool(cuts) == has_shift
    assert all(0.2 < cut.min_fraction < cut.max_fraction < 0.4 for cut in cuts)


@pytest.mark.parametrize("side", ["low", "high"])
def test_edge_holds_its_share_of_the_bytes(side):
    rows = generate_rows(4000)
    payloads = [
        b'{"publisher":"p","source":"%b"}' % (b"x" * size) for size in [2000] * 400 + [9] * 3600
    ]
    table = DescriptorTable(MANIFEST)
    table.upsert(assemble_batch(rows.keys, np.array(rows.vectors), payloads))
    total_bytes = table.scan(KEY_SPACE, 4000).byte_count
    assert table.estimate_sizes().encoded_bytes == pytest.approx(total_bytes, rel=0.01)
    edge = find_edge(Cut(side, 0.45, 0.55, "rows"), KEY_SPACE, table, [])
    assert 0.44 <= table.scan(edge, 4000).byte_count / total_bytes <= 0.56
