import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest
from click.testing import CliRunner

from topicring.cli.main import main
from topicring.trust.authority import Authority
from topicring.trust.credentials import Credentials


def run_command(command_line, expected_exit_code=0):
    result = CliRunner().invoke(
        main, command_line, env={"TOPICRING_EXCHANGE_DIR": "exchange"}, catch_exceptions=False
    )
    assert result.exit_code == expected_exit_code, result.output
    return result


@pytest.fixture(autouse=True)
def authority(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    run_command("init --dimensions 2 --bounds -3 4 --group-size 7 --axis-labels 'ice, ocean'")
    return Authority.load(tmp_path / "exchange")


def test_init_stores_the_manifest_and_never_overwrites(authority):
    manifest = authority.manifest
    assert (manifest.bounds, manifest.group_size) == ((-3, 4), 7)
    assert manifest.axis_labels == ("ice", "ocean")
    path = Path("exchange/authority.json")
    content = path.read_bytes()
    assert "already holds an exchange" in run_command("init", 1).stderr
    assert path.read_bytes() == content
    assert path.stat().st_mode & 0o777 == 0o600


def test_init_fits_the_grid_to_a_sample_that_reaches_the_credentials():
    rows = [f"source-{index},{100 + index % 40},{100 + index // 40}" for index in range(1000)]
    Path("sample.csv").write_text("\n".join(["source,ice,ocean", *rows]))
    run_command("init --exchange-dir x --dimensions 2 --axis-labels ice,ocean --sample sample.csv")
    run_command("issue-peer --exchange-dir x --name oslo")
    manifest = Credentials.load(Path("oslo.credentials.json")).manifest
    assert manifest == Authority.load(Path("x")).manifest
    assert manifest.cells and manifest.planes
    assert Credentials.load(Path("oslo.credentials.json")).format_version == 3
    assert manifest.bounds == (61, 178)


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("a.csv", "source,v0,v1\n" + "a,1,2\n" * 2000, "1,000 distinct vectors, got 1"),
        ("a.csv", "source,v0,v1\n", "1,000 distinct vectors, got 0"),
        ("a.csv", "source,v0,v1\na,1,x\n", "cannot read sample a.csv: row 2, column 'v1'"),
        ("a.npy", "", "must be a .csv, .tsv, .jsonl or .parquet file"),
    ],
    ids=["duplicates", "empty", "invalid cell", "unknown format"],
)
def test_init_creates_nothing_from_an_invalid_sample(name, content, message):
    Path(name).write_text(content)
    assert message in run_command(f"init --exchange-dir x --dimensions 2 --sample {name}", 1).stderr
    assert not Path("x").exists()


def test_issue_peer_overwrites_only_on_request():
    path = Path("oslo.credentials.json")
    run_command("issue-peer --name oslo")
    original = Credentials.load(path)
    assert "--overwrite" in run_command("issue-peer --name oslo", 1).stderr
    assert Credentials.load(path) == original
    run_command("issue-peer --name oslo --overwrite")
    assert Credentials.load(path).private_key != original.private_key


def test_issue_token_prints_only_the_token(authority):
    [token] = run_command("issue-token --publisher lab --administrator").stdout.splitlines()
    claims = authority.decode_token(token)
    assert (claims.publisher, claims.is_administrator) == ("lab", True)


@pytest.mark.parametrize(
    ("options", "expected_days"),
    [("", 365), ("--administrator", 1), ("--administrator --days 7", 7)],
)
def test_administrator_token_lasts_one_day_by_default(authority, options, expected_days):
    token = run_command(f"issue-token --publisher lab {options}").stdout.strip()
    assert round((authority.decode_token(token).expires_at - time.time()) / 86_400) == expected_days


def test_revoke_selects_by_token_id_publisher_and_peer(authority):
    tokens = [authority.issue_token(publisher) for publisher in ("a", "b", "c", "c", "d")]
    token_ids = [authority.decode_token(token).token_id for token in tokens]
    authority.issue_peer("oslo")
    result = run_command(
        f"revoke --token {tokens[0]} --token-id {token_ids[1]} --publisher c --peer oslo --force"
    )
    assert "Not in force yet" in result.stdout
    revocations = authority.read_revocations()
    # One entry for each issuer: the administrator, and an institution that may have this name.
    entries = revocations.token_ids.symmetric_difference(token_ids[:4])
    assert sorted(entry.split(":")[-2:] for entry in entries) == [["c", ""], ["c", "@c"]]
    assert revocations.peer_names == {"oslo"}


def test_reissued_peer_keeps_its_institution():
    run_command("issue-peer --name oslo --institution polar")
    run_command("issue-peer --name oslo --output again.json")
    assert Credentials.load(Path("again.json")).institution == "polar"
    Path("exchange/subjects.jsonl").unlink()  # As in 0.4.0.
    assert "pass --institution" in run_command("issue-peer --name oslo --output new", 1).stderr
    run_command("issue-peer --name oslo --overwrite")
    assert Credentials.load(Path("oslo.credentials.json")).institution == "polar"


def test_peer_keeps_its_institution_when_a_backup_overwrites_its_credentials():
    run_command("issue-peer --name oslo --institution polar")
    for name in ("issued.jsonl", "subjects.jsonl"):
        Path("exchange", name).unlink()
    run_command("issue-peer --name oslo --overwrite")
    assert Credentials.load(Path("oslo.credentials.json")).institution == "polar"


def test_other_spelling_does_not_escape_the_revocation_of_an_institution(authority):
    run_command("issue-peer --name oslo --institution Polar")
    run_command("revoke --institution polar --force")
    assert authority.read_revocations().covers_peer("oslo", "Polar")
    assert "spelled polar" in run_command("issue-peer --name alta --institution POLAR", 1).stderr


SERVE = "serve --data-dir data --credentials exchange/authority.json"


@pytest.mark.parametrize(
    ("command_line", "expected_exit_code", "expected_message"),
    [
        ("init --exchange-dir data --dimensions 1025", 1, "must be in 2..1024, got 1025"),
        ("init --exchange-dir data --group-size many", 2, "'many'"),
        ("issue-token --exchange-dir data --publisher a", 1, "topicring init"),
        ("issue-token --publisher 'a b'", 1, "publisher must be"),
        ("issue-peer --name ../oslo", 1, "peer name must be"),
        ("revoke", 2, "--token"),
        ("revoke --peer unknown", 1, "never issued"),
        ("revoke --publisher unknown", 1, "never issued"),
        ("bootstrap", 2, "at least 3"),
        ("leave --data-dir data", 1, "no peer is running"),
        ("leave --data-dir data --timeout nan", 2, "nan is not finite"),
        (f"{SERVE} --peer-listen 0.0.0.0:7401", 1, "--advertise"),
        (f"{SERVE} --advertise [::]:7401", 1, "--advertise"),
        (f"{SERVE} --join no-port", 2, "HOST:PORT"),
        (f"{SERVE} --http-cert exchange/authority.json", 1, "--http-key"),
        ("cluster down --data-dir data", 1, "holds no cluster"),
        ("cluster add --peers 1 --data-dir data", 1, "holds no cluster"),
    ],
)
def test_invalid_command_is_refused(command_line, expected_exit_code, expected_message):
    assert expected_message in run_command(command_line, expected_exit_code).stderr
    assert not Path("data").exists()


def test_bootstrap_waits_for_a_peer_that_does_not_listen_yet():
    with socket.socket() as closed_port:
        closed_port.bind(("", 0))
        addresses = [f"127.0.0.{index}:{closed_port.getsockname()[1]}" for index in (1, 2, 3)]
        result = run_command(f"bootstrap --timeout 1 {' '.join(addresses)}", 1)
    assert "did not finish within 1 seconds" in result.stderr
    assert result.stderr.count(f"Waiting for a peer to listen on {addresses[0]}") == 1


def test_operator_commands_load_no_compiler():
    modules = ["admin", "bootstrap", "cluster", "demo", "leave", "revoke", "serve"]
    imports = ", ".join(f"topicring.cli.{module}" for module in modules)
    script = f"import sys, {imports}; print('numba' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", script], text=True).strip() == "False"


@pytest.mark.parametrize(
    ("dimensions", "text", "format_version"),
    [(32, "contacts only the ranges near it", 1), (33, "searches every range", 3)],
)
def test_init_states_the_cost_of_the_width(dimensions, text, format_version):
    assert text in run_command(f"init --exchange-dir x --dimensions {dimensions}").output
    # Release 0.5.0 refuses format 3.
    assert Authority.load(Path("x")).issue_peer("oslo").format_version == format_version
