"""Listings of digests and look-ups of many keys agree with a listing of the descriptors."""

from unittest import mock

from tests.support.simulation.script import define_script_test
from topicring.coordinator import scan
from topicring.curve.interval import KEY_BYTES, KEY_SPACE_START, increment_key
from topicring.model.batch import DescriptorBatch, compute_payload_digests
from topicring.model.keys import split_keys


async def read_pages(node, read_page, start=KEY_SPACE_START):
    pages = []
    while start is not None:
        page, start = await node.process.run(read_page(start))
        pages.append(page)
    return DescriptorBatch.concatenate(pages, pages[0].dimensions), len(pages)


@define_script_test(5, 5, 5, request_rate=0.001)
async def test_digests_and_lookups_equal_the_listing_before_and_after_a_merge(controller):
    group_ids = controller.get_group_ids()
    node = controller.get_voters(group_ids[2])[0]
    coordinator, publisher = (
        node.peer.coordinator,
        next(iter(controller.client.origins.values()))[0],
    )

    async def compare_listings(name):
        rows, _ = await read_pages(
            node, lambda start: coordinator.list_descriptors(start, 1000, name, None, 5.0)
        )
        digests, page_count = await read_pages(
            node, lambda start: coordinator.list_digests(start, 7, name, 5.0, True)
        )
        assert (digests.key_data, digests.payloads) == (
            rows.key_data,
            compute_payload_digests(rows),
        )
        assert page_count > 1
        expected = rows.take(range(0, len(rows), 3))
        keys = split_keys(expected.key_data)
        keys = sorted({*keys, *map(increment_key, keys), bytes(KEY_BYTES), b"\xff" * KEY_BYTES})

        def read_page(start):
            return coordinator.get_descriptors([key for key in keys if key >= start], 5.0, True)

        assert (await read_pages(node, read_page))[0] == expected
        with mock.patch.object(scan, "MAX_PAGE_BYTES", 1):
            assert (await read_pages(node, read_page))[0] == expected

    await compare_listings(None)
    await controller.complete_handoff("merge", *group_ids[:2])
    await compare_listings(publisher)
