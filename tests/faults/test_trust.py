"""Running peers refuse invalid tokens and peers, and stay unchanged by them."""

import base64
import json
import socket

import pytest
from msgspec.structs import replace

from tests.support.faults.exchange import (
    REQUEST_TIMEOUT_MS,
    get_loopback_host,
    get_members,
    run_command,
    wait_until,
)
from tests.support.faults.recorder import Recorder
from tests.support.faults.skewed_clock import build_program, set_clock_offset
from tests.support.faults.trust import issue_token, read_log


async def revoke_credential(exchange, via_name, *arguments):
    options = ["--exchange-dir", exchange.cluster.exchange_dir]
    address = exchange.cluster.get_peer(via_name).address
    await run_command("revoke", *options, "--via", address, *arguments)


async def collect_error_codes(exchange, token, row):
    """Send a write to every peer. It is not recorded, so the checker reports any effect."""
    recorder = Recorder(exchange.session, None, token, lambda call: None, REQUEST_TIMEOUT_MS)
    writes = [await recorder.send_write([row], url=url) for url in exchange.cluster.urls]
    return {write.error_code or write.rows[0].error_code for write in writes}


def encode_segment(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


async def is_member(exchange, name):
    ranges = await exchange.fetch_ranges(exchange.running_names[0])
    return any(name in get_members(key_range) for key_range in ranges)


async def test_invalid_tokens_write_nothing(start_exchange, tmp_path):
    exchange = await start_exchange(3)
    exchange_directory = exchange.cluster.exchange_dir
    token = await issue_token(exchange_directory, "alice")
    header, claims, signature = token.split(".")
    altered_claims = base64.urlsafe_b64decode(claims + "==").replace(b"alice", b"local")
    unsigned_header = json.dumps({"alg": "none", "typ": "JWT"}).encode()
    await run_command("init", "--exchange-dir", tmp_path / "other")
    set_clock_offset(tmp_path / "offset", -2 * 86_400)
    past_program = build_program(tmp_path / "offset")
    invalid_tokens = {
        "empty": "",
        "altered": f"{header}.{encode_segment(altered_claims)}.{signature}",
        "unsigned": f"{encode_segment(unsigned_header)}.{claims}.",
        "foreign": await issue_token(tmp_path / "other", "local"),
        "expired": await issue_token(exchange_directory, "local", "--days=1", program=past_program),
        "revoked": token,
    }
    deletion = replace(exchange.loaded_rows[0], version=None)

    async def is_token_revoked():
        return await collect_error_codes(exchange, token, deletion) == {"unauthenticated"}

    assert not await is_token_revoked()
    await revoke_credential(exchange, exchange.running_names[0], "--token", token)
    await wait_until(is_token_revoked, "every peer refuses the revoked token")
    for label, invalid_token in invalid_tokens.items():
        for row in (exchange.workload.create_row(), deletion):
            error_codes = await collect_error_codes(exchange, invalid_token, row)
            assert error_codes == {"unauthenticated"}, label
    await exchange.verify_promises()


async def test_only_an_administrator_deletes_another_publishers_descriptor(start_exchange):
    exchange = await start_exchange(3)
    deletion = replace(exchange.loaded_rows[0], version=None)
    token = await issue_token(exchange.cluster.exchange_dir, "alice")
    assert await collect_error_codes(exchange, token, deletion) == {"forbidden"}
    assert (await exchange.recorder.send_lookup(deletion)).status == 200

    token = await issue_token(exchange.cluster.exchange_dir, "curator", "--administrator")
    recorder = Recorder(exchange.session, None, token, exchange.calls.append, REQUEST_TIMEOUT_MS)
    assert (await recorder.send_write([deletion], url=exchange.cluster.urls[0])).status == 200
    await exchange.verify_promises()


async def test_revoked_leader_is_replaced(start_exchange):
    exchange = await start_exchange(6)
    [key_range] = await exchange.wait_until_healthy()
    name, [learner] = key_range["leader"], key_range["learners"]
    await revoke_credential(exchange, learner, "--peer", name)

    async def is_replaced():
        [current] = await exchange.fetch_ranges(learner)
        return learner in current["voters"] and name not in current["voters"]

    await wait_until(is_replaced, f"{learner} replaces {name} as a voter")
    row = await exchange.write_to_range(key_range, url=exchange.get_url(learner))
    url = exchange.get_url(name)
    assert (await exchange.recorder.send_query(row.vector, url=url, timeout_ms=1000)).status == 503
    assert await exchange.is_unready(name)
    await exchange.kill_peers(name)
    await exchange.verify_promises()


async def assert_join_fails(exchange, name, arguments, expected_message):
    """Restart `name` with an empty disk and `arguments`, and return its process."""
    await exchange.remove_peer(name)
    exchange.wipe_disks(name)
    log_offset = len(read_log(exchange, name))
    process = exchange.spawn_peer(name, *arguments)
    exchange.running_names.remove(name)  # It is not part of the exchange, so it gets no load.
    await wait_until(
        lambda: any(
            expected_message in line and '"info"' not in line
            for line in read_log(exchange, name)[log_offset:].splitlines()
        ),
        f"{name} logs a warning or an error with {expected_message!r}",
    )
    await exchange.verify_promises()
    assert not await is_member(exchange, name)
    assert not list(exchange.get_data_directory(name).glob("replica-*"))
    return process


@pytest.mark.parametrize("trusts_ring", [False, True])
async def test_peer_of_another_exchange_cannot_join(start_exchange, tmp_path, trusts_ring):
    """Unless the joiner trusts the ring, it ends the handshake before the ring has checked it."""
    exchange = await start_exchange(4)
    name, credentials_path = exchange.running_names[-1], tmp_path / "credentials.json"
    options = ["--exchange-dir", tmp_path / "other"]
    await run_command("init", *options)
    await run_command("issue-peer", *options, "--name", name, "--output", credentials_path)
    if trusts_ring:
        valid_path = tmp_path / "valid.json"
        options = ["--exchange-dir", exchange.cluster.exchange_dir]
        await run_command("issue-peer", *options, "--name", name, "--output", valid_path)
        valid, foreign = (json.loads(path.read_text()) for path in (valid_path, credentials_path))
        identity = {field: foreign[field] for field in ("certificate", "private_key")}
        credentials_path.write_text(json.dumps(valid | identity))
    await assert_join_fails(exchange, name, ["--credentials", credentials_path], "certificate")
    assert (await exchange.fetch_status(name))["ring_id"] is None


async def test_peer_with_an_unreachable_advertised_address_cannot_join(start_exchange):
    exchange = await start_exchange(4)
    with socket.socket() as closed_port:
        closed_port.bind((get_loopback_host(), 0))
        address = "{}:{}".format(*closed_port.getsockname())
        name = exchange.running_names[-1]
        process = await assert_join_fails(exchange, name, ["--advertise", address], address)
        await wait_until(lambda: process.poll() is not None, f"{name} exits")
    assert process.returncode == 1
    assert address in read_log(exchange, name).splitlines()[-1]
