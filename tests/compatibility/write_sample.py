"""Writes a sample in the current format: `python -m tests.compatibility.write_sample DIRECTORY`.

Add a sample whenever a stored format changes. Never rewrite one that has been released.
"""

import asyncio
import dataclasses
import sys
from pathlib import Path

import msgspec
import numpy as np

from topicring.curve.interval import KEY_SPACE, KEY_SPACE_END, Interval
from topicring.fencing import fences
from topicring.fencing.fences import Fence
from topicring.fencing.quarantine_store import QuarantineStore
from topicring.gossip.store import GossipStore
from topicring.model.batch import build_batch
from topicring.model.keys import sort_unique_keys
from topicring.model.manifest import Manifest
from topicring.model.request_id import add_request_scope
from topicring.model.ring import Member, PeerInfo, RangeLoad, RangeRecord
from topicring.protocol import steps
from topicring.protocol.commands import (
    StrictEviction,
    Takeover,
    TimedWrite,
    decode_command,
    encode_command,
)
from topicring.protocol.raft_state import (
    Configuration,
    Entry,
    HardState,
    Lineage,
    Recovery,
    Settings,
    SnapshotPoint,
)
from topicring.protocol.replica_messages import Deletion, Registration
from topicring.raft.driver.tombstones import TombstoneStore
from topicring.replica.handoff.copier import Copier
from topicring.replica.state.machine import apply_command
from topicring.replica.state.range_state import RangeState
from topicring.replica.state.snapshot import RangeCapture, open_state
from topicring.runtime.environment import SystemRuntime
from topicring.server.ownership import claim_data_directory
from topicring.storage.disk import Identity, Snapshot
from topicring.storage.files import Content, MemoryFileStore
from topicring.storage.system_disk import SystemDisk
from topicring.transport.frames import PROTOCOL_VERSION
from topicring.trust import certificates
from topicring.trust.credentials import Credentials
from topicring.trust.revocation import RevocationList
from topicring.trust.signing import sign_document

MANIFEST = Manifest(exchange_id="sample", dimensions=4)
IDENTITY = Identity(ring_id=1, group_id=2, member_id=3)
OTHER_GROUP_ID, DEAD_GROUP_ID = 4, 5
# The only voter, so that it commits the stored log without any other peer.
MEMBER = Member(
    IDENTITY.member_id,
    PeerInfo("oslo", "oslo.invalid:7401", "a", "north", version=PROTOCOL_VERSION),
    True,
)
CONTACT = PeerInfo("bergen", "bergen.invalid:7401", "b", "north")
ABSENT_MEMBER = Member(
    7, PeerInfo("alta", "alta.invalid:7401", "c", "north", version=PROTOCOL_VERSION), False, True
)
REQUEST_FLOOR = (100).to_bytes(6)
EVICTED_SPAN = (200, 300)
RECOVERY_ID = 8
REPLACED_RING_ID = 11
RETAINED_IDENTITY = Identity(IDENTITY.ring_id, OTHER_GROUP_ID, 12)
WINNER = Lineage((Recovery(2, 6),), 10, 9)
FIRST_ISSUE_TIME_MS = 1_700_000_000_000


class SampleBuilder:
    """Builds a log. `descriptors` is the expected result, and is not derived from `state`."""

    def __init__(self):
        self.state = RangeState(MANIFEST)
        self.state.interval, self.state.generation = KEY_SPACE, 1
        self.state.history.raise_floor(REQUEST_FLOOR)
        self.state.history.add_evicted_spans([EVICTED_SPAN])
        self.entries = []
        self.descriptors = {}
        self.registrations = {}  # The descriptor ids of each request id.
        self._rng = np.random.default_rng(0)

    def append_command(self, command, members=None):
        entry = Entry(len(self.entries) + 2, 1, encode_command(command), members)
        decoded = decode_command(entry.command, MANIFEST.dimensions)
        result = apply_command(self.state, decoded, entry.index)
        if not (result is True or isinstance(result, bytes) or type(command) is StrictEviction):
            raise RuntimeError(f"{type(command).__name__} was refused: {result}")
        self.entries.append(entry)

    def register_rows(self, publisher, row_count):
        request_id = self._build_request_id()
        vectors = (self._rng.integers(-1200, 2200, (row_count, 4)) / 1024).tolist()
        sources = [f"https://data.test/{len(self.entries)}/{row}" for row in range(row_count)]
        metadata = [{"title": f"Snø {row}"} if row % 2 else {} for row in range(row_count)]
        rows = build_batch(MANIFEST, publisher, vectors, sources, metadata)
        ids = [rows.get_key(row).hex() for row in range(row_count)]
        for row, descriptor_id in enumerate(ids):
            self.descriptors[descriptor_id] = [publisher, sources[row], vectors[row], metadata[row]]
        self.registrations[request_id.hex()] = sorted(ids)
        ascending = rows.take(sort_unique_keys(rows.keys)[0])
        registration = Registration(add_request_scope(request_id, publisher), ascending.encode())
        self.append_command(TimedWrite(registration, 0))
        return ids

    def delete_rows(self, publisher, ids):
        for descriptor_id in ids:
            del self.descriptors[descriptor_id]
        keys = bytes.fromhex("".join(sorted(ids)))
        self.append_command(Deletion(self._build_request_id(), keys, publisher))

    def build_handoff(self, interval, *, is_outgoing):
        own = steps.Participant(IDENTITY.group_id, self.state.generation, (MEMBER,))
        other = steps.Participant(
            OTHER_GROUP_ID, self.state.generation, (Member(6, CONTACT, True),)
        )
        participants = (own, other) if is_outgoing else (other, own)
        return steps.Handoff(len(self.entries), interval, *participants)

    def capture_snapshot(self):
        point = SnapshotPoint(self.entries[-1].index, 1, Configuration(1, (MEMBER,)))
        return Snapshot(point, *RangeCapture(self.state).persist(MemoryFileStore()))

    def release_interval(self, handoff):
        target = handoff.target
        record = RangeRecord(
            target.group_id, handoff.interval, 2, 1, target.members, 1, 0, None, RangeLoad()
        )
        self.append_command(steps.Freeze(handoff.id))
        self.append_command(steps.Commit(handoff.id))
        self.append_command(steps.Release(handoff.id, record))
        self.append_command(steps.Finish(handoff.id))

    async def adopt_interval(self, interval, source_state):
        async def send_stage(stage, *_):
            self.append_command(stage)

        handoff = self.build_handoff(interval, is_outgoing=False)
        self.append_command(steps.Reserve(handoff.id, handoff, 9))
        self.append_command(steps.Cancel(handoff.id))
        handoff = self.build_handoff(interval, is_outgoing=False)
        self.append_command(steps.Reserve(handoff.id, handoff, 11))
        copier = Copier(SystemRuntime(), source_state, handoff, send_stage)
        await copier.copy_interval()
        self.append_command(copier.build_seal())
        self.append_command(steps.Adopt(handoff.id))
        self.append_command(steps.Activate(handoff.id))

    def _build_request_id(self):
        return (FIRST_ISSUE_TIME_MS + len(self.entries)).to_bytes(6) + bytes(10)


async def write_replica(disk):
    """Store a snapshot taken during a handoff, and after it every kind of command."""
    builder = SampleBuilder()
    early_ids = builder.register_rows("polar-lab", 20)
    builder.delete_rows("polar-lab", early_ids[:3])
    edge = Interval(bytes.fromhex(sorted(early_ids)[10]), KEY_SPACE_END)
    handoff = builder.build_handoff(edge, is_outgoing=True)
    builder.append_command(steps.Begin(handoff.id, handoff))
    snapshot = builder.capture_snapshot()

    late_ids = builder.register_rows("marine-lab", 32)  # Large enough to be stored compressed.
    builder.delete_rows(None, early_ids[3:6] + late_ids[:3])
    source_state = open_state(MANIFEST, Content(RangeCapture(builder.state).export_chunks()), None)
    builder.release_interval(handoff)
    await builder.adopt_interval(edge, source_state)
    handoff = builder.build_handoff(edge, is_outgoing=True)
    builder.append_command(steps.Begin(handoff.id, handoff), members=(MEMBER, ABSENT_MEMBER))
    builder.append_command(steps.Abort(handoff.id))
    generation = builder.state.generation
    builder.append_command(Takeover(generation, 9, KEY_SPACE, (DEAD_GROUP_ID,), REQUEST_FLOOR))
    builder.register_rows("polar-lab", 1)
    builder.append_command(StrictEviction(0))

    index = builder.entries[-1].index + 1
    settings = Settings(recoveries=(Recovery(index, RECOVERY_ID),))
    builder.entries.append(Entry(index, 1, b"", (MEMBER, ABSENT_MEMBER), settings))

    await disk.create(IDENTITY, HardState(1), snapshot)
    entries = [entry for entry in builder.entries if entry.index > snapshot.point.index]
    await disk.append(HardState(1, MEMBER.id, acknowledged_index=index - 1), entries)
    retained_copy = dataclasses.replace(await disk.load(), identity=RETAINED_IDENTITY)
    await QuarantineStore(disk).save_retained_copy(retained_copy)
    await TombstoneStore(disk).record_removal(OTHER_GROUP_ID, winner=WINNER)
    return builder


async def write_gossip_state(disk, signing_key):
    revocations = RevocationList(2, frozenset({"5f0c1d2e3a4b6978"}), frozenset({"tromso"}))
    signed_list = sign_document(
        revocations, "revocation-list", MANIFEST.exchange_id, signing_key
    ).encode()
    fence = Fence(9, (KEY_SPACE,), (DEAD_GROUP_ID,), (IDENTITY.group_id,), (CONTACT,))
    store = GossipStore(disk)
    store.set_contacts(IDENTITY.ring_id, [CONTACT])
    store.set_replaced_ring_ids((REPLACED_RING_ID,))
    store.replace_set("revocations", [signed_list])
    store.replace_set(fences.SET_NAME, [msgspec.msgpack.encode([fence])])
    saving = asyncio.create_task(store.save_changes())
    await asyncio.sleep(0)
    saving.cancel()  # The disk completes a submitted write.


async def write_sample(output_directory):
    output_directory.mkdir(parents=True)
    key = certificates.generate_key()
    disk = SystemDisk(output_directory / "data", output_directory / "watermark")
    builder = await write_replica(disk)
    await write_gossip_state(disk, certificates.encode_private_key(key))
    credentials = Credentials(
        name=MEMBER.peer.name,
        expires_at=0,
        manifest=MANIFEST,
        certificate="",
        private_key="",
        ca_certificate="",
        verification_key=certificates.encode_public_key(key.public_key()),
    )
    await claim_data_directory(disk, output_directory / "data", credentials)
    await disk.close()
    (output_directory / "data" / "reserve").unlink()  # It has no content.
    credentials.save(output_directory / "credentials.json")
    expected = {"descriptors": builder.descriptors, "registrations": builder.registrations}
    (output_directory / "expected.json").write_bytes(msgspec.json.encode(expected) + b"\n")


if __name__ == "__main__":
    asyncio.run(write_sample(Path(sys.argv[1])))
