from unittest import mock

import pytest

from tests.support.simulation.script import run_script
from topicring.model.errors import UnavailableError
from topicring.replica.reads import freshness
from topicring.storage.errors import DiskFailedError


@pytest.mark.parametrize("is_quorum_read", [False, True])
def test_replica_answers_no_read_after_it_failed_to_apply_an_entry(is_quorum_read):
    async def read_during_failure(controller):
        node = controller.get_voters(controller.get_group_ids()[0])[-1]
        replica = node.replica

        def fail_to_apply():
            replica.log._handle_failure(DiskFailedError("injected"))
            return True

        async def read_replica():
            # The failed command is no longer pending, so a second attempt finds an answer.
            attempt = mock.Mock(side_effect=[None, None, mock.Mock()][not is_quorum_read :])
            request = mock.Mock(is_quorum_read=is_quorum_read, timeout=1.0)
            with (
                mock.patch.object(replica.log, "apply_deferred_entries", fail_to_apply),
                mock.patch.object(replica.log, "get_lease_deadline", return_value=float("inf")),
                pytest.raises(UnavailableError),
            ):
                await freshness.read_fresh(replica, request, attempt)

        await node.process.run(read_replica())

    run_script(read_during_failure, [5])
