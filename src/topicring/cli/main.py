"""The `topicring` command. Each subcommand's module is imported only when it runs."""

import importlib
import io
import os
import signal
import sys
from collections import Counter
from typing import Any

import click

from topicring.files.streams import BlockingWriter
from topicring.model.errors import TopicringError
from topicring.server.signals import handle_startup_signals

# Command name -> "module:attribute" within topicring.cli, in the order of `--help`.
_COMMANDS = {
    "demo": "demo:run_demo",
    "query": "query:run_query",
    "register": "descriptors:register_descriptor",
    "delete": "descriptors:delete_descriptors",
    "import": "files:run_import",
    "sync": "files:run_sync",
    "harvest": "harvest:run_harvest",
    "export": "export:run_export",
    "restore": "restore:run_restore",
    "publishers": "publishers:show_publishers",
    "status": "status:show_status",
    "peers": "peers:show_peers",
    "cluster": "cluster:manage_cluster",
    "serve": "serve:serve_peer",
    "doctor": "doctor:diagnose_peer",
    "stop": "stop:stop_peer",
    "leave": "leave:leave_exchange",
    "recover": "recover:recover_ranges",
    "init": "admin:create_exchange",
    "request-admission": "institution:request_admission",
    "admit-institution": "institution:admit_institution",
    "accept-admission": "institution:accept_admission",
    "issue-peer": "admin:issue_peer",
    "issue-token": "admin:issue_token",
    "bootstrap": "bootstrap:run_bootstrap",
    "renew": "renew:renew_certificates",
    "replace-root": "renew:replace_root",
    "grant-recovery": "grant_recovery:grant_recovery",
    "revoke": "revoke:revoke_access",
    "bench": "bench:run_bench",
}

# Their options select data, so a value that a later one overrode would change the wrong data.
_STRICT_COMMANDS = (
    "query",
    "register",
    "delete",
    "import",
    "sync",
    "harvest",
    "export",
    "restore",
    "publishers",
    "revoke",
)
_OVERRIDABLE_OPTIONS = ("token", "timeout", "ca_file")


def _refuse_repeated_options(
    command: click.Command, parent: click.Context, arguments: list[str]
) -> None:
    context = click.Context(
        command, parent, command.name, resilient_parsing=True, ignore_unknown_options=True
    )
    _, _, parameters = command.make_parser(context).parse_args(arguments.copy())
    for option, count in Counter(parameters).items():
        is_single = isinstance(option, click.Option) and not (option.multiple or option.is_flag)
        if count > 1 and is_single and option.name not in _OVERRIDABLE_OPTIONS:
            raise click.UsageError(f"{option.opts[-1]} takes one value, got {count}", context)


def _open_closed_streams() -> None:
    """Otherwise a data file could get descriptor 1 or 2, and be overwritten by a message."""
    while (descriptor := os.open(os.devnull, os.O_RDWR)) <= 2:
        os.set_inheritable(descriptor, True)
    os.close(descriptor)


def _configure_standard_output() -> None:
    """Make each write complete or fail at once.

    With PYTHONUNBUFFERED, Python's own stream ignores a short write. Otherwise it fails on a
    non-blocking pipe, and bytes left in its buffer fail again at exit, with exit code 120.
    """
    stream: Any = sys.stdout
    if stream is sys.__stdout__ and stream is not None:
        stream.flush()
        raw_stream: Any = getattr(stream.buffer, "raw", stream.buffer)
        writer: Any = BlockingWriter(raw_stream)
        sys.stdout = io.TextIOWrapper(writer, stream.encoding, write_through=True)
    if isinstance(sys.stdout, io.TextIOWrapper):
        # Publishers' text may not fit the locale's encoding.
        sys.stdout.reconfigure(errors="backslashreplace")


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

    def resolve_command(
        self, ctx: click.Context, args: list[str]
    ) -> tuple[str | None, click.Command | None, list[str]]:
        """Runs before the command's module is imported, which may take seconds."""
        if args[0] == "serve":
            ctx.with_resource(handle_startup_signals())
        elif os.getpid() == 1:  # The kernel drops a signal to PID 1 unless it has a handler.
            signal.signal(signal.SIGTERM, signal.default_int_handler)
        name, command, arguments = super().resolve_command(ctx, args)
        if command and name in _STRICT_COMMANDS and not ctx.resilient_parsing:
            _refuse_repeated_options(command, ctx, arguments)
        return name, command, arguments

    def invoke(self, ctx: click.Context) -> Any:
        _open_closed_streams()
        _configure_standard_output()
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
