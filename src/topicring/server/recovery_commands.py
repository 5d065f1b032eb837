"""The control commands of a recovery that needs a fence. A grant's signature is checked here."""

from typing import Any

from topicring.model.errors import InvalidRequestError
from topicring.model.recovery import RecoveryReport
from topicring.recovery.procedure import RecoveryProcedure
from topicring.server.control import CommandHandler
from topicring.trust.recovery_grant import verify_grant
from topicring.trust.tokens import TokenVerifier


def create_recovery_handlers(
    procedure: RecoveryProcedure, verifier: TokenVerifier
) -> dict[str, CommandHandler]:
    async def plan_recovery(arguments: dict[str, Any]) -> RecoveryReport:
        return await procedure.preview_recovery(
            arguments.get("keep", "").split(), arguments.get("give_up", "").split()
        )

    async def execute_grant(arguments: dict[str, Any]) -> RecoveryReport:
        grant = verify_grant(arguments.get("grant", ""), verifier.roots)
        for option, granted_names in (
            ("keep", grant.request.kept_peers),
            ("give_up", grant.request.running_peers),
        ):
            if names := set(arguments.get(option, "").split()) - set(granted_names):
                raise InvalidRequestError(
                    f"nothing was done: the grant lacks --{option.replace('_', '-')} "
                    f"{min(names)}; pass that option to `topicring recover --request FILE`"
                )
        return await procedure.recover_ranges(grant)

    return {"plan-recovery": plan_recovery, "execute-grant": execute_grant}
