import itertools
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

from topicring.model.errors import InvalidRequestError, UnauthenticatedError, UnavailableError
from topicring.server.revocations import RevocationEnforcer
from topicring.trust.revocation import RevocationList, RevocationSet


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
