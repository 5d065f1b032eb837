"""The disk limits of a random run leave room for the copies that must stay in quarantine."""

from unittest import mock

from tests.support.simulation.resources import ResourceLimits


def test_kept_copy_counts_under_the_name_of_a_deleted_one():
    injector, node = mock.Mock(), mock.Mock()
    injector.exchange.losing_group_ids = {2}
    limits, image = ResourceLimits(injector), node.drive.image
    image.count_bytes.return_value = 1000
    for names, group_id, expected_bytes in [(["q-1"], 1, 0), ([], 1, 0), (["q-1"], 2, 1000)]:
        image.quarantined = names
        image.load_quarantined.return_value.identity.group_id = group_id
        assert limits._count_kept_bytes(node) == expected_bytes
