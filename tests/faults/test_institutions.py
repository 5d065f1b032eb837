"""Institutions are admitted, renewed and revoked, and the root is replaced, under load."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.support.faults.exchange import REQUEST_TIMEOUT_MS, run_command, wait_until
from tests.support.faults.recorder import Recorder
from tests.support.faults.trust import issue_token, read_log


async def admit_institution(exchange, name, directory):
    request, admission = directory.with_suffix(".csr"), directory.with_suffix(".json")
    own, options = ["--exchange-dir", directory], ["--name", name, "--output"]
    await run_command("request-admission", *own, *options, request)
    administrator = ["--exchange-dir", exchange.cluster.exchange_dir]
    await run_command("admit-institution", request, *administrator, *options, admission)
    await run_command("accept-admission", admission, *own)


async def test_institution_outlasts_a_root_replacement_until_it_is_revoked(
    start_exchange, tmp_path
):
    exchange = await start_exchange(5)
    first, name = exchange.running_names[0], exchange.running_names[-1]
    via, directory = ["--via", exchange.cluster.get_peer(first).address], tmp_path / "polar"
    administrator = ["--exchange-dir", exchange.cluster.exchange_dir, *via]
    credentials_path = tmp_path / "credentials.json"
    await asyncio.gather(
        admit_institution(exchange, "polar", directory), exchange.remove_peer(name)
    )
    exchange.wipe_disks(name)
    options = ["--exchange-dir", directory, "--name", "alta", "--output", credentials_path]
    await run_command("issue-peer", *options)
    exchange.spawn_peer(name, "--credentials", credentials_path)
    await exchange.wait_until_healthy()
    token = await issue_token(directory, "ice@polar")
    # It is another publisher's descriptor, so a valid token gets "forbidden".
    deletion = replace(exchange.loaded_rows[0], version=None)

    await run_command("replace-root", *administrator)
    with pytest.raises(RuntimeError, match="may still need the old keys: local"):
        await run_command("replace-root", *administrator, "--finish")
    old_token = exchange.cluster.token
    exchange.recorder.token = await issue_token(exchange.cluster.exchange_dir, "local")
    renewal = ["renew", "--exchange-dir", directory, *via]
    assert "Renewed 0 of 1" in await run_command(*renewal)
    await run_command("replace-root", *administrator, "--finish")

    async def has_only_error(expected_code, token):
        recorder = Recorder(exchange.session, None, token, lambda call: None, REQUEST_TIMEOUT_MS)
        urls = map(exchange.get_url, exchange.running_names)
        writes = [await recorder.send_write([deletion], url=url) for url in urls]
        return {write.error_code or write.rows[0].error_code for write in writes} == {expected_code}

    def is_retired():
        logs = (read_log(exchange, name) for name in exchange.running_names)
        return all("trusting the roots [1]" in log for log in logs)

    await wait_until(is_retired, "every peer has retired the old root")
    assert await has_only_error("unauthenticated", old_token)
    assert await has_only_error("forbidden", token)
    expiry = (await exchange.fetch_status(name))["certificate_expires_at"]
    assert "Renewed 1 of 1" in await run_command(*renewal, "--all")
    assert (await exchange.fetch_status(name))["certificate_expires_at"] > expiry
    # Their files are of the retired root, so they link only with what they have stored.
    await exchange.kill_peers(first, name)
    await exchange.start_peers(first)
    exchange.spawn_peer(name, "--credentials", credentials_path)
    await exchange.wait_until_healthy()

    await run_command("revoke", *administrator, "--institution", "polar")

    async def knows_revocation():
        return (await exchange.fetch_status(name)).get("revoked")

    await wait_until(knows_revocation, "the institution's peer learns of its revocation")
    await exchange.kill_peers(name)
    await wait_until(lambda: has_only_error("unauthenticated", token), "the token is refused")
    await exchange.verify_promises()
