"""The control commands of a recovery that needs a fence."""

from typing import Any

import msgspec
from msgspec.structs import astuple

from topicring.model.errors import InvalidRequestError
from topicring.model.recovery import RecoveryOptions, RecoveryReport
from topicring.recovery.grant_check import SignedGrant
from topicring.recovery.procedure import RecoveryProcedure
from topicring.server.control import CommandHandler
from topicring.trust.recovery_grant import verify_grant
from topicring.trust.tokens import TokenVerifier


def create_recovery_handlers(
    procedure: RecoveryProcedure, verifier: TokenVerifier
) -> dict[str, CommandHandler]:
    async def plan_recovery(arguments: dict[str, Any]) -> RecoveryReport:
        return await procedure.preview_recovery(_read_options(arguments))

    async def execute_grant(arguments: dict[str, Any]) -> RecoveryReport:
        signed_grant = SignedGrant(arguments.get("grant", ""), verifier.roots.signed_updates)
        grant = verify_grant(signed_grant.document, verifier.roots)
        given, granted = astuple(_read_options(arguments)), astuple(grant.request.options)
        for values, granted_values in zip(given, granted, strict=True):
            if missing := set(values) - set(granted_values):
                raise InvalidRequestError(
                    f"nothing was done: the grant lacks the option for {min(missing)!r}; pass it "
                    "to `topicring recover --request FILE`, and get a new grant"
                )
        return await procedure.recover_ranges(grant, signed_grant)

    return {"plan-recovery": plan_recovery, "execute-grant": execute_grant}


def _read_options(arguments: dict[str, Any]) -> RecoveryOptions:
    try:
        return msgspec.convert(arguments.get("options", {}), RecoveryOptions)
    except msgspec.ValidationError as error:
        raise InvalidRequestError(f"invalid options: {error}") from error
