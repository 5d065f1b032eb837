import itertools
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import jwt
import msgspec
import pytest

from tests.support.institutions import create_institution
from tests.support.retirements import remove_retirement_list
from topicring.model.errors import InvalidRequestError, UnauthenticatedError, UnavailableError
from topicring.server.revocations import RevocationEnforcer
from topicring.trust import replacement
from topicring.trust.admission import accept_admission, admit_institution, request_admission
from topicring.trust.authority import Authority
from topicring.trust.revocation import RevocationList, RevocationSet
from topicring.trust.roots import is_closing_list
from topicring.trust.tokens import Claims


def test_version_rises_only_when_the_list_changes(authority):
    authority.revoke(token_ids=["a"])
    authority.revoke(peer_names=["bergen"])
    authority.revoke(token_ids=["a"])
    received = authority.issue_peer("oslo").verify_revocations(authority.read_signed_revocations())
    assert received == RevocationList(2, frozenset({"a"}), frozenset({"bergen"}))


def test_revoked_peer_stays_revoked_after_later_revocations(authority):
    authority.revoke(peer_names=["bergen"])
    authority.revoke(token_ids=["a"])
    assert authority.revoke(peer_names=["alta"]).peer_names == {"alta", "bergen"}


async def test_peer_confirms_no_revocation_that_it_could_not_store(authority):
    credentials, endpoint = authority.issue_peer("oslo"), mock.Mock()
    gossip = mock.Mock(flush_state=mock.AsyncMock(side_effect=UnavailableError("disk failure")))
    RevocationEnforcer(credentials.create_token_verifier(), endpoint, gossip)
    _, handle_offer = endpoint.register.call_args.args
    authority.revoke(token_ids=["a"])
    with pytest.raises(UnavailableError, match="disk failure"):
        await handle_offer([authority.read_signed_revocations()], None)


def test_concurrent_revocations_are_all_kept(authority):
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda token_id: authority.revoke(token_ids=[token_id]), "abcdefgh"))
    assert authority.read_revocations() == RevocationList(8, frozenset("abcdefgh"))


def test_merge_supersedes_a_divergent_list(authority):
    authority.revoke(token_ids=["a"])
    merged = authority.merge_revocations(RevocationList(5, frozenset({"b"})))
    assert merged == RevocationList(6, frozenset({"a", "b"}))


def test_other_documents_are_not_revocation_lists(authority, other_authority):
    credentials = authority.issue_peer("oslo")
    other_authority.revoke(peer_names=["oslo"])
    for document in (
        other_authority.read_signed_revocations(),
        authority.issue_token("a").encode(),
    ):
        with pytest.raises(UnauthenticatedError):
            credentials.verify_revocations(document)


def test_revoked_name_is_not_issued_again(authority):
    authority.revoke(peer_names=["bergen"])
    with pytest.raises(InvalidRequestError, match="revoked"):
        authority.issue_peer("bergen")


def test_set_keeps_every_revocation_in_any_order():
    lists = {
        b"original": RevocationList(1, frozenset("a")),
        b"restored": RevocationList(1, frozenset("b")),
        b"restored, extended": RevocationList(2, frozenset("b"), frozenset("c")),
        b"same entries": RevocationList(1, frozenset("a")),
        b"high version": RevocationList(99),
    }
    for order in itertools.permutations(lists):
        revocations = RevocationSet()
        for signed_list in order * 2:
            revocations.add_list(signed_list, lists[signed_list])
        assert revocations.get_signed_lists() == [b"restored, extended", b"same entries"]
        assert revocations.compute_union() == RevocationList(2, frozenset("ab"), frozenset("c"))


@pytest.mark.parametrize("is_institution", [False, True])
def test_publisher_is_revoked_from_a_copy_that_lacks_its_token(authority, tmp_path, is_institution):
    credentials = authority.issue_peer("oslo")
    verifier = credentials.create_token_verifier()
    other_issuer = create_institution(authority, tmp_path / "lab", "lab")
    issuer, other_issuer = (
        (other_issuer, authority) if is_institution else (authority, other_issuer)
    )
    backup = Authority.load(shutil.copytree(issuer.directory, tmp_path / "backup"))
    token = issuer.issue_token("lab")
    unaffected_tokens = [issuer.issue_token("ice@lab"), other_issuer.issue_token("ice@lab")]
    if is_institution:
        unaffected_tokens.append(other_issuer.issue_token("lab"))
    for _ in range(2):
        backup.revoke(publishers=["lab"])
        later_token = backup.issue_token("lab")
        (backup.directory / "issued.jsonl").unlink()
        verifier.verify_token(later_token, 0)  # Before the list arrives.
        verifier.revocations = credentials.verify_revocations(backup.read_signed_revocations())
        with pytest.raises(UnauthenticatedError, match="revoked"):
            verifier.verify_token(token, 0)
        for valid_token in (later_token, *unaffected_tokens):
            verifier.verify_token(valid_token, 0)
        token = later_token


@pytest.mark.parametrize("has_list", [True, False])
def test_retired_key_revokes_nothing_new_and_its_revocations_stay(authority, tmp_path, has_list):
    """Release 0.4.0 signed a retirement without a list, which takes another replacement."""
    authority.revoke(peer_names=["earlier"])
    stolen = Authority.load(shutil.copytree(authority.directory, tmp_path / "stolen"))
    replacement.introduce_root(authority)
    replacement.retire_root(authority)
    if not has_list:
        remove_retirement_list(authority)
        assert authority.roots.accepts_retired_lists
        replacement.introduce_root(authority)
        assert authority.roots.accepts_retired_lists
        replacement.retire_root(authority)
    assert not authority.roots.accepts_retired_lists
    stolen.revoke(peer_names=["later"])
    verifier, gossip = authority.issue_peer("oslo").create_token_verifier(), mock.Mock()
    RevocationEnforcer(verifier, mock.Mock(), gossip)
    _, merge_lists = gossip.watch_set.call_args.args
    assert merge_lists([stolen.read_signed_revocations()]) == []
    assert verifier.revocations.peer_names == {"earlier"}


@pytest.mark.parametrize("is_one_offer", [False, True])
def test_closing_entry_of_only_a_current_key_ends_the_lists_of_a_key_that_0_4_retired(
    authority, tmp_path, is_one_offer
):
    authority.revoke(peer_names=["earlier"])
    stolen = Authority.load(shutil.copytree(authority.directory, tmp_path / "stolen"))
    replacement.introduce_root(authority)
    replacement.retire_root(authority)
    remove_retirement_list(authority)
    entry = authority.roots.closing_entry
    stolen.revoke(token_ids=[entry], peer_names=["later"])
    assert not is_closing_list(stolen.read_signed_revocations(), authority.roots)
    authority.revoke(token_ids=[entry])
    verifier, gossip = authority.issue_peer("oslo").create_token_verifier(), mock.Mock()
    RevocationEnforcer(verifier, mock.Mock(), gossip)
    _, merge_lists = gossip.watch_set.call_args.args
    offer = [stolen.read_signed_revocations()]
    if is_one_offer:
        offer.append(authority.read_signed_revocations())
    else:
        merge_lists([authority.read_signed_revocations()])
    assert merge_lists(offer) == [authority.read_signed_revocations()]
    assert verifier.revocations.peer_names == {"earlier"}


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change a file's owner")
def test_root_keeps_the_owner_of_the_directory_files(authority):
    os.chown(authority.directory / "authority.json", 65534, 65534)
    replacement.introduce_root(authority)
    authority.revoke(token_ids=["a"])
    authority.issue_peer("oslo")
    for name in ("authority.json", "revocations.jwt", "issued.jsonl", "subjects.jsonl"):
        assert (authority.directory / name).stat().st_uid == 65534


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change a file's owner")
def test_root_accepts_an_admission_for_the_owner_of_its_request(authority, tmp_path):
    directory = tmp_path / "polar"
    request, _ = request_admission(directory, "polar")
    for path in directory.iterdir():
        os.chown(path, 65534, 65534)
    admission, _ = admit_institution(authority, "polar", request.encode())
    accept_admission(directory, msgspec.json.encode(admission)).issue_token("polar")
    assert {path.stat().st_uid for path in directory.iterdir()} == {65534}


@pytest.mark.parametrize("publisher", ["lab", "ice@lab"])
@pytest.mark.parametrize("is_backup", [False, True])
def test_administrator_revokes_the_tokens_that_an_institution_issued(
    authority, tmp_path, publisher, is_backup
):
    credentials = authority.issue_peer("oslo")
    verifier = credentials.create_token_verifier()
    backup = Authority.load(shutil.copytree(authority.directory, tmp_path / "backup"))
    institution = create_institution(authority, tmp_path / "lab", "lab")
    token, other_token = map(institution.issue_token, [publisher, "snow@lab"])
    revoker = backup if is_backup else authority
    revoker.revoke(publishers=[publisher])
    verifier.revocations = credentials.verify_revocations(revoker.read_signed_revocations())
    with pytest.raises(UnauthenticatedError, match="revoked"):
        verifier.verify_token(token, 0)
    verifier.verify_token(other_token, 0)
    institution.merge_revocations(verifier.revocations)
    verifier.verify_token(institution.issue_token(publisher), 0)


@pytest.mark.parametrize("delivered_count", [0, 1, 300])
@pytest.mark.parametrize("undelivered_count", [2, 16])
def test_undelivered_revocations_do_not_protect_a_token_from_another(
    authority, tmp_path, delivered_count, undelivered_count
):
    verifier = authority.issue_peer("oslo").create_token_verifier()
    for _ in range(delivered_count):
        verifier.revocations = authority.revoke(publishers=["lab"])
    backup = Authority.load(shutil.copytree(authority.directory, tmp_path / "backup"))
    for _ in range(undelivered_count):
        backup.revoke(publishers=["lab"])
    verifier.verify_token(token := backup.issue_token("lab"), 0)
    verifier.revocations = authority.revoke(publishers=["lab"])
    with pytest.raises(UnauthenticatedError, match="revoked"):
        verifier.verify_token(token, 0)


def test_refusal_of_a_token_without_an_epoch_names_the_upgrade(authority):
    """Release 0.4.0 writes no epoch, even in a directory that has the revocation."""
    verifier = authority.issue_peer("oslo").create_token_verifier()
    verifier.revocations = authority.revoke(publishers=["lab"])
    token = authority.sign_document(Claims("lab", "5f0c1d2e3a4b6978", expires_at=1), "token")
    with pytest.raises(UnauthenticatedError, match=r"upgrade topicring there if it is 0\.4\.0"):
        verifier.verify_token(token, 0)


def test_retirement_has_the_format_that_older_commands_accept(authority):
    """An institution's `renew` and `revoke` may still run release 0.4.0 after all peers upgrade."""
    authority.revoke(peer_names=["earlier"])
    replacement.introduce_root(authority)
    replacement.retire_root(authority)
    retirement = jwt.decode(authority.roots.signed_updates[-1], options={"verify_signature": False})
    assert retirement["revocations"]["peer_names"] == ["earlier"]
    assert retirement["format_version"] == 1


def test_backup_revokes_a_publisher_that_has_since_become_an_institution(authority, tmp_path):
    credentials = authority.issue_peer("oslo")
    verifier = credentials.create_token_verifier()
    authority.issue_token("lab")
    backup = Authority.load(shutil.copytree(authority.directory, tmp_path / "backup"))
    token = create_institution(authority, tmp_path / "lab", "lab").issue_token("lab")
    backup.revoke(publishers=["lab"])
    verifier.revocations = credentials.verify_revocations(backup.read_signed_revocations())
    with pytest.raises(UnauthenticatedError, match="revoked"):
        verifier.verify_token(token, 0)


def test_institution_can_take_the_name_of_a_revoked_publisher(authority, tmp_path):
    verifier = authority.issue_peer("oslo").create_token_verifier()
    authority.issue_token("lab")
    verifier.revocations = authority.revoke(publishers=["lab"])
    verifier.verify_token(
        create_institution(authority, tmp_path / "lab", "lab").issue_token("lab"), 0
    )
