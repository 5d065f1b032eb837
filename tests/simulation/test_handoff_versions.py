"""A handoff sends its records in the format that the target's current members can read."""

from unittest import mock

from msgspec.structs import replace

from tests.simulation.script import define_script_test
from topicring.balancing.balancer import Cut, Shift
from topicring.model.versions import PROTOCOL_VERSION_5
from topicring.replica.handoff import copier
from topicring.replica.handoff.steps import Finish


@define_script_test(5, 6, older_names=["p10"])
async def test_source_with_an_outdated_record_uses_the_version_that_the_target_reports(controller):
    source_id, target_id = controller.get_group_ids()
    record = controller.get_voters(target_id)[0].replica.build_record()
    assert record.protocol_version < PROTOCOL_VERSION_5
    members = tuple(each for each in record.members if each.peer.version >= PROTOCOL_VERSION_5)
    shift = Shift(replace(record, members=members), Cut("high", 0.4, 0.6, "rows"))
    with mock.patch.object(copier, "filter_records", wraps=copier.filter_records) as filter_records:
        await controller.begin_action(source_id, shift)
        await controller.wait_for_step(Finish)
    assert {call.args[2] for call in filter_records.call_args_list} == {record.protocol_version}
