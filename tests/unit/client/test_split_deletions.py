"""A batch of deletions that gets 413 keeps its key, under which the peers have its results."""

import json

import pytest

from tests.support.client.scripted_replies import DISCONNECTED, ScriptedShell
from tests.support.client.write_outcomes import EXPIRED
from topicring import BulkWriteError
from topicring.client import bulk
from topicring.client.effects import HttpResponse

IDS = [f"{index:096x}" for index in range(7)]
TOO_LARGE = HttpResponse(413, b"<html>")


class ProxiedRange(ScriptedShell):
    """Applies the first request, but answers `first_reply`. Later, 2 ids are its body limit."""

    def __init__(self, first_reply, refused_id=None):
        super().__init__(first_reply)
        self._first_reply, self._refused_id = first_reply, refused_id
        self._stored_ids, self._records = set(IDS[1:]), {}
        self._replies = iter(lambda: self._handle_request(self.requests[-1]), None)

    def _handle_request(self, request):
        ids, is_first = json.loads(request.body)["ids"], len(self.requests) == 1
        if len(ids) > 2 and not is_first:
            return TOO_LARGE
        if self._refused_id in ids and not is_first:
            return EXPIRED
        records = self._records.setdefault(request.headers["Idempotency-Key"], {})
        is_deletion = "/delete" in request.target
        flags = {
            descriptor_id: records.setdefault(descriptor_id, descriptor_id in self._stored_ids)
            for descriptor_id in ids
        }
        self._stored_ids.difference_update(ids if is_deletion else ())
        results = [{"id": descriptor_id, "deleted": flag} for descriptor_id, flag in flags.items()]
        response = HttpResponse(200, json.dumps({"results": results}).encode())
        return self._first_reply if is_first else response

    def delete_ids(self):
        write = bulk.plan_deletion(self.session, IDS, len(IDS), None)
        for procedure in write.plan_batches():
            self.run_procedure(procedure)
        return [result.deleted for result in write.collect_results()]


@pytest.mark.parametrize("first_reply", [DISCONNECTED, TOO_LARGE])
def test_parts_report_the_results_of_the_applied_attempt(first_reply):
    shell = ProxiedRange(first_reply)
    assert shell.delete_ids() == [False] + [True] * 6
    assert not shell.session.unknown_writes


@pytest.mark.parametrize("first_reply", [DISCONNECTED, TOO_LARGE])
def test_parts_after_a_failed_one_stay_unknown(first_reply):
    shell = ProxiedRange(first_reply, refused_id=IDS[3])
    with pytest.raises(BulkWriteError) as raised:
        shell.delete_ids()
    assert raised.value.deleted == {0: False, 1: True, 2: True}
    assert list(raised.value.unknown) == [3, 4, 5, 6]
    assert set(IDS[3:]) == set().union(*(w.ids for w in shell.session.unknown_writes.values()))
