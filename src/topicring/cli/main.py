"""The `topicring` command. Each subcommand's module is imported only when it runs."""

import importlib
import io
import os
import sys
from typing import Any

import click

from topicring.model.errors import TopicringError

# Command name -> "module:attribute" within topicring.cli, in the order of `--help`.
_COMMANDS = {
    "demo": "demo:run_demo",
    "query": "query:run_query",
    "register": "descriptors:register_descriptor",
    "delete": "descriptors:delete_descriptors",
    "import": "files:run_import",
    "sync": "files:run_sync",
    "export": "export:run_export",
    "status": "status:show_status",
    "cluster": "cluster:manage_cluster",
    "serve": "serve:serve_peer",
    "leave": "leave:leave_exchange",
    "recover": "recover:recover_ranges",
    "init": "admin:create_exchange",
    "issue-peer": "admin:issue_peer",
    "issue-token": "admin:issue_token",
    "bootstrap": "bootstrap:bootstrap_ring",
    "revoke": "revoke:revoke_access",
    "bench": "bench:run_bench",
}


class _LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(_COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in _COMMANDS:
            return None
        # Importing NumPy otherwise starts one OpenBLAS thread per core, which no command uses.
        os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
        module_name, attribute = _COMMANDS[cmd_name].split(":")
        module = importlib.import_module(f"topicring.cli.{module_name}")
        command: click.Command = getattr(module, attribute)
        return command

    def invoke(self, ctx: click.Context) -> Any:
        if isinstance(sys.stdout, io.TextIOWrapper):
            # Publishers' text may not fit the locale's encoding.
            sys.stdout.reconfigure(errors="backslashreplace")
        try:
            return super().invoke(ctx)
        except BrokenPipeError:
            raise  # click exits quietly when the reader of stdout has gone.
        except (TopicringError, OSError) as error:
            raise click.ClickException(str(error)) from error


@click.group(
    cls=_LazyGroup,
    context_settings={
        "help_option_names": ["-h", "--help"],
        "max_content_width": 100,
        "show_default": True,
    },
)
@click.version_option(package_name="topicring")
def main() -> None:
    """Find data sources by topic, in a peer-to-peer index with exact answers.

    Start with `topicring demo`. Exit codes: 0 success, 1 failure, 2 usage, 3 partial answer.
    """
