"""Only the administrator's current key signs a grant, and only after the plan was shown."""

import time
from unittest import mock

import msgspec
import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from topicring.cli.main import main
from topicring.curve.interval import KEY_SPACE
from topicring.fencing.fence import Fence
from topicring.model.errors import ForbiddenError, InvalidRequestError, UnauthenticatedError
from topicring.model.recovery import RecoveryGrant, RecoveryRequest, TakeoverReport
from topicring.recovery.grant_check import GrantChecker, SignedGrant
from topicring.trust.admission import accept_admission, admit_institution, request_admission
from topicring.trust.recovery_grant import MAX_FILE_BYTES, sign_grant, verify_grant
from topicring.trust.replacement import introduce_root, retire_root
from topicring.trust.ring_file import RingFile, write_ring_file
from topicring.trust.tokens import TokenVerifier

REQUEST = RecoveryRequest(
    exchange_id="test",
    ring_id="1" * 16,
    plan_id="2" * 16,
    survey_time=1000.0,
    fence_generations=[],
    is_minority=False,
    lost_groups=["3" * 16],
    takeovers=[TakeoverReport("oslo", True, "[0, end)", ["[0, 8)"], ["[8, end)"], 7, 900.0)],
    stopped_peers=["bergen"],
    running_peers=["tromso"],
    kept_peers=[],
)


@pytest.fixture
def run_grant_command(authority, tmp_path):
    """Return a function that gives the command's result, and the grant if it wrote one."""

    def run_command(content, *options, answer=""):
        request_path, output = tmp_path / "request.json", tmp_path / "grant.jwt"
        request_path.write_bytes(
            content if type(content) is bytes else msgspec.json.encode(content)
        )
        arguments = [request_path, "--exchange-dir", authority.directory, "--output", output]
        result = CliRunner().invoke(
            main, ["grant-recovery", *map(str, arguments), *options], answer, catch_exceptions=False
        )
        assert result.exit_code == (0 if output.exists() else 1)
        signed_grant = output.read_text().strip() if output.exists() else None
        return result.output, signed_grant and verify_grant(signed_grant, authority.roots)

    return run_command


def test_the_command_signs_the_plan_that_it_shows_once_that_is_confirmed(run_grant_command):
    assert run_grant_command(REQUEST, answer="n\n")[1] is None
    output, grant = run_grant_command(REQUEST, answer="y\n")
    assert grant.request == REQUEST
    for text in ("1" * 16, "3" * 16, "bergen", "tromso", "copy on oslo", "[8, end) RESTARTS EMPTY"):
        assert text in output


def test_the_plan_of_a_minority_needs_the_option(run_grant_command):
    request = replace(REQUEST, is_minority=True)
    output, grant = run_grant_command(request, "--yes")
    assert grant is None and "--minority" in output
    assert run_grant_command(request, "--yes", "--minority")[1].request == request


def test_control_characters_in_a_request_are_escaped(run_grant_command):
    name = "a\x1b[2K\r\nRing: b\u202e"
    for content in (
        replace(REQUEST, exchange_id=name),
        msgspec.json.encode({name: 1}),
        replace(REQUEST, stopped_peers=[name], ring_id=name),
    ):
        output, _ = run_grant_command(content, "--yes")
        assert "\\r\\nRing: b\\u202e" in output
        assert all(line.isprintable() for line in output.split("\n"))


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"", "is not from"),
        (b"\xff" * 10, "is not from"),
        (b" " * (MAX_FILE_BYTES + 1), "it has over"),
        (replace(REQUEST, survey_time=1e300), "survey_time"),
        (replace(REQUEST, exchange_id="other"), "is for exchange"),
        (replace(REQUEST, survey_time=time.time() + 86_400), "ahead of the administrator's"),
    ],
    ids=["empty", "binary", "large", "invalid time", "other exchange", "fast clocks"],
)
def test_an_invalid_request_gets_no_grant(run_grant_command, content, message):
    output, grant = run_grant_command(content, "--yes")
    assert grant is None and message in output


def test_a_replaced_ring_gets_no_grant(authority):
    write_ring_file(authority, RingFile("4" * 16, (), replaced_ids=(REQUEST.ring_id,)))
    with pytest.raises(InvalidRequestError, match="has replaced"):
        sign_grant(authority, REQUEST, 1000.0)


def test_an_institution_cannot_grant_a_recovery(authority, tmp_path):
    signing_request, _ = request_admission(tmp_path / "polar", "polar")
    admission, _ = admit_institution(authority, "polar", signing_request.encode())
    institution = accept_admission(tmp_path / "polar", msgspec.json.encode(admission))
    with pytest.raises(InvalidRequestError, match="only the exchange's administrator"):
        sign_grant(institution, REQUEST, 1000.0)
    signed_grant = institution.sign_document(RecoveryGrant(REQUEST, 1000.0), "recovery-grant")
    with pytest.raises(ForbiddenError, match="institution polar signed"):
        verify_grant(signed_grant, authority.roots)


def test_no_other_key_or_document_passes_for_a_grant(authority, other_authority):
    grant = RecoveryGrant(REQUEST, 1000.0)
    for signed_grant in (
        other_authority.sign_document(grant, "recovery-grant"),
        authority.sign_document(grant, "token"),
        authority.issue_token("root", is_administrator=True),
        msgspec.json.encode(REQUEST).decode(),
        "\ufffd",
        "",
    ):
        with pytest.raises(UnauthenticatedError):
            verify_grant(signed_grant, authority.roots)


def test_a_grant_ends_with_the_root_that_signed_it(authority):
    earlier_grant = sign_grant(authority, REQUEST, 1000.0)
    introduce_root(authority)
    assert verify_grant(earlier_grant, authority.roots).request == REQUEST
    retire_root(authority)
    with pytest.raises(UnauthenticatedError, match="under a current key"):
        verify_grant(earlier_grant, authority.roots)
    assert verify_grant(sign_grant(authority, REQUEST, 1000.0), authority.roots).request == REQUEST


@pytest.mark.parametrize("ring_id", [int(REQUEST.ring_id, 16), None])
def test_other_peer_checks_a_grant_by_the_newer_of_its_roots_and_the_senders(authority, ring_id):
    verifier = TokenVerifier(authority.roots)
    checker = GrantChecker(mock.Mock(ring_id=ring_id), verifier)
    fence = Fence(10**6, (KEY_SPACE,), (), (), (), known_generations=(), survey_time=1000.0)
    earlier_grant = sign_grant(authority, REQUEST, 1000.0)
    checker.check_fence(SignedGrant(earlier_grant, ()), fence)
    introduce_root(authority)
    retire_root(authority)
    updates = authority.roots.signed_updates
    checker.check_fence(SignedGrant(sign_grant(authority, REQUEST, 1000.0), updates), fence)
    with pytest.raises(ForbiddenError, match="under a current key"):
        checker.check_fence(SignedGrant(earlier_grant, updates), fence)
    verifier.set_roots(authority.roots)
    with pytest.raises(ForbiddenError, match="under a current key"):
        checker.check_fence(SignedGrant(earlier_grant, ()), fence)
