"""Issues tokens with the commands, and reads a real peer's log."""

from pathlib import Path

from tests.support.faults.exchange import run_command


async def issue_token(exchange_directory, publisher, *arguments, **options):
    arguments = ["--exchange-dir", exchange_directory, "--publisher", publisher, *arguments]
    return await run_command("issue-token", *arguments, **options)


def read_log(exchange, name):
    return Path(exchange.cluster.get_peer(name).log_file).read_text()
