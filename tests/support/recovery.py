"""Builds the reports of surveyed peers. Each group's voters are the peers a, b and c."""

from msgspec.structs import replace

from topicring.curve.interval import KEY_BYTES, KEY_SPACE, Interval
from topicring.model.ring import Member, PeerInfo
from topicring.protocol.raft_state import Configuration, Lineage
from topicring.recovery.messages import MemberReport, StateSummary, SurveyReply
from topicring.recovery.survey import SurveyedCopy
from topicring.storage.disk import Identity
from topicring.transport.frames import PROTOCOL_VERSION

PEERS = {name: PeerInfo(name, name, name, "", version=PROTOCOL_VERSION) for name in "abcd"}
CONFIGURATION = Configuration(1, tuple(Member(ord(name), PEERS[name], True) for name in "abc"))
MIDDLE = Interval(b"\x40" * KEY_BYTES, b"\x80" * KEY_BYTES)
LOW, HIGH = KEY_SPACE.subtract(MIDDLE)


def build_report(name, group_id=1, position=(1, 10), recoveries=(), **changes):
    lineage = Lineage(recoveries, position[1], position[1], position)
    identity = Identity(1, group_id, ord(name))
    report = MemberReport(
        identity, PEERS[name], position, (0, 0), CONFIGURATION, lineage, False, False, None
    )
    return replace(report, **changes)


def build_replies(*reports):
    return {
        report.peer.name: SurveyReply(report.peer, report, [], [], 0, 0.0, {}) for report in reports
    }


def build_state(interval=KEY_SPACE, generation=1, outgoing=None, incoming=None):
    return StateSummary(interval, generation, outgoing, incoming, 0, None)


def build_copy(report, *state_arguments, **state_options):
    return SurveyedCopy(report, build_state(*state_arguments, **state_options))
