"""The runs of a history against a dict, through evictions, checkpoints and exports."""

import random

import pytest

from topicring.curve.interval import KEY_BYTES, KEY_SPACE, Interval
from topicring.model.keys import split_keys
from topicring.model.request_id import get_issue_time_ms
from topicring.protocol.commands import decode_write
from topicring.protocol.replica_messages import Deletion, RowOutcome
from topicring.protocol.request_records import RECORD_VERSION, group_records
from topicring.replica.state import history, record_run
from topicring.replica.state.history import NOT_APPLIED, RequestHistory
from topicring.storage.errors import CorruptDataError
from topicring.storage.files import MemoryFileStore

# Some differ only in their first or their last byte, or end with zeros.
KEYS = [bytes([a]) + bytes(KEY_BYTES - 2) + bytes([b]) for a in range(6) for b in range(5)]
LOWER_HALF = Interval(KEY_SPACE.start, KEYS[14])


def create_write(issue_time_ms, keys, scope=b"lab", publisher="lab", last_issue_time_ms=0):
    request_id = issue_time_ms.to_bytes(6) + bytes(10) + scope
    write = decode_write(Deletion(request_id, b"".join(sorted(keys)), publisher), 2)
    write.last_issue_time_ms = last_issue_time_ms
    return write


def record_write(records, write, outcomes, index):
    part = write.request_key, write.keys, outcomes, write.get_digests(), index
    records.record_outcomes([write], [part], False)


class ReferenceHistory:
    def __init__(self):
        self.records = {}  # From a request key and a key to the outcome and the recorded digest.

    def find_outcome(self, write, key):
        outcomes = [NOT_APPLIED]
        for request_key, rows in self.records.items():
            is_match = write.is_scope_unknown or request_key[17:] in (b"", write.scope)
            if request_key[:17] == write.request_key[:17] and is_match and key in rows:
                is_retry = rows[key][1:] == write.get_digests()[:7]
                outcomes.append(rows[key][0] if is_retry else RowOutcome.CONFLICT)
        return min(outcomes)

    def record_outcomes(self, write, outcomes):
        for key, outcome in zip(split_keys(write.keys), outcomes, strict=True):
            row = bytes([outcome]) + write.get_digests()[:7]
            self.records.setdefault(write.request_key, {})[key] = row
        for request_key in sorted(self.records)[: -history.SOFT_REQUEST_LIMIT]:
            if get_issue_time_ms(request_key) <= write.last_issue_time_ms:
                del self.records[request_key]

    def export_records(self, interval):
        records = {
            request_key: b"".join(key + rows[key] for key in sorted(rows) if key in interval)
            for request_key, rows in self.records.items()
        }
        return sorted((key, RECORD_VERSION + rows) for key, rows in records.items() if rows)


@pytest.mark.parametrize("seed", range(12))
def test_history_equals_a_dict(monkeypatch, seed):
    rng, store = random.Random(seed), MemoryFileStore()
    monkeypatch.setattr(record_run, "MAX_PART_COUNT", rng.choice([1, 3, 20]))
    monkeypatch.setattr(record_run, "MAX_ROW_COUNT", rng.choice([5, 1000]))
    monkeypatch.setattr(history, "SOFT_REQUEST_LIMIT", rng.choice([2, 15]))
    actual, expected = RequestHistory(), ReferenceHistory()
    for now_ms in range(100, 400):
        write = create_write(
            now_ms - rng.randrange(12),
            rng.sample(KEYS, rng.choice([1, 4, 12])),
            rng.choice([b"lab", b"lab", b"lab2", b"*", b""]),
            rng.choice(["lab", "lab", ""]),
            now_ms - rng.randrange(5, 30),
        )
        outcomes = [expected.find_outcome(write, key) for key in split_keys(write.keys)]
        found = actual.find_outcomes(write)
        assert outcomes == ([NOT_APPLIED] * len(outcomes) if found is None else found.tolist())
        if new := [index for index, outcome in enumerate(outcomes) if outcome == NOT_APPLIED]:
            new_outcomes = bytes(rng.randrange(3) for _ in new)
            record_write(actual, write.take(new), new_outcomes, now_ms)
            expected.record_outcomes(write.take(new), new_outcomes)
        capture, choice = actual.capture(), rng.random()
        if choice < 0.1:
            capture.persist(store)
        elif choice < 0.15:
            actual = RequestHistory.open(capture.persist(store))
        elif choice < 0.2:
            actual = RequestHistory()
            for interval in (LOWER_HALF, KEY_SPACE):  # As a handoff sends a changed record again.
                for records in group_records(capture.export_records(interval, None, 3), 500):
                    actual.import_records(records)
        for interval in (KEY_SPACE, LOWER_HALF):
            assert sorted(capture.export_records(interval)) == expected.export_records(interval)
        assert actual.request_count == len(expected.records)
        assert actual.row_count == sum(map(len, expected.records.values()))
        assert sorted(actual.iterate_request_keys()) == sorted(expected.records)


def fill_history(records, issue_times_ms):
    for issue_time_ms in issue_times_ms:
        record_write(records, create_write(issue_time_ms, KEYS), bytes(len(KEYS)), 1)


@pytest.fixture
def records(monkeypatch):
    monkeypatch.setattr(record_run, "MAX_PART_COUNT", 10)
    monkeypatch.setattr(history, "SOFT_REQUEST_LIMIT", 1)
    records = RequestHistory()
    fill_history(records, range(1, 36))
    return records


def test_checkpoint_writes_only_new_runs_and_drops_the_files_of_evicted_ones(records):
    store, memory_bytes = MemoryFileStore(), records.estimate_bytes()[1]
    [first] = records.capture().persist(store).files
    assert records.estimate_bytes()[1] < memory_bytes / 2
    assert records.capture().persist(store).files == [first]
    fill_history(records, range(36, 46))
    same, second = records.capture().persist(store).files
    assert same is first and second.ref.byte_count < first.ref.byte_count / 2
    records.evict_records_until(30, is_strict=True)
    assert records.capture().persist(store).files == [second]


def test_capture_is_unchanged_by_later_writes_and_evictions(records):
    capture, expected = records.capture(), list(records.capture().export_records())
    fill_history(records, range(36, 60))
    records.evict_records_until(50, is_strict=True)
    reopened = RequestHistory.open(capture.persist(MemoryFileStore()))
    assert list(capture.export_records()) == list(reopened.capture().export_records()) == expected


def test_capture_of_some_requests_exports_only_those(records):
    request_keys = {create_write(time_ms, KEYS).request_key for time_ms in (15, 33, 99)}
    exported = dict(records.capture(request_keys).export_records(KEY_SPACE, request_keys))
    assert list(map(get_issue_time_ms, exported)) == [15, 33]


def test_damaged_file_fails_an_export_but_no_lookup(records):
    content = records.capture().persist(MemoryFileStore())
    content.files[0].data[500] ^= 1
    assert records.find_outcomes(create_write(1, KEYS)).tolist() == [0] * len(KEYS)
    with pytest.raises(CorruptDataError):
        list(records.capture().export_records())
    with pytest.raises(CorruptDataError):
        RequestHistory.open(content)
    assert content.files[0].damage
