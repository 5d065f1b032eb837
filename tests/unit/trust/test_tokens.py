import time

import jwt
import pytest

from topicring.model.errors import UnauthenticatedError


@pytest.fixture
def verifier(authority):
    return authority.issue_peer("oslo").create_token_verifier()


@pytest.mark.parametrize("is_administrator", [False, True])
def test_valid_token_yields_its_claims(authority, verifier, is_administrator):
    token = authority.issue_token("polar-lab", is_administrator=is_administrator)
    claims = verifier.verify_token(token, time.time())
    assert (claims.publisher, claims.is_administrator) == ("polar-lab", is_administrator)


def test_cached_token_expires_on_the_given_clock(authority, verifier):
    token = authority.issue_token("polar-lab", lifetime=-100)
    claims = verifier.verify_token(token, 0)
    with pytest.raises(UnauthenticatedError, match="expired"):
        verifier.verify_token(token, claims.expires_at)


def test_revocation_applies_to_a_cached_token_and_no_other(authority, verifier):
    revoked, retained = authority.issue_token("polar-lab"), authority.issue_token("polar-lab")
    verifier.revocations = authority.revoke(token_ids=[verifier.verify_token(revoked, 0).token_id])
    with pytest.raises(UnauthenticatedError, match="revoked"):
        verifier.verify_token(revoked, 0)
    assert verifier.verify_token(retained, 0).publisher == "polar-lab"


def test_token_of_another_exchange_is_refused(other_authority, verifier):
    with pytest.raises(UnauthenticatedError, match="not issued by exchange test"):
        verifier.verify_token(other_authority.issue_token("polar-lab"), 0)


def test_forged_tokens_are_refused(authority, verifier):
    token = authority.issue_token("polar-lab")
    header, _, signature = token.split(".")
    payload = jwt.decode(token, options={"verify_signature": False}) | {"admin": True}
    unsigned_token = jwt.encode(payload, None, "none")
    authority.revoke(peer_names=["bergen"])
    for forged_token in (
        unsigned_token,
        jwt.encode(payload, jwt.Key.load("s" * 32, "HS256"), "HS256"),
        f"{header}.{unsigned_token.split('.')[1]}.{signature}",
        token[:-8],
        authority.read_signed_revocations().decode(),
    ):
        with pytest.raises(UnauthenticatedError):
            verifier.verify_token(forged_token, 0)


@pytest.mark.parametrize(
    "token",
    ["", "..", "a.b.c", "\udcff", "x" * 3000, "W1tb" * 500 + ".e30.e30"],
    ids=["empty", "dots", "letters", "surrogate", "long", "nested-header"],
)
def test_malformed_token_is_refused(verifier, token):
    with pytest.raises(UnauthenticatedError):
        verifier.verify_token(token, 0)
