"""The three commands that admit an institution."""

from pathlib import Path

import click
import msgspec

from topicring.cli.operator_options import EXISTING_FILE, OUTPUT_FILE, add_exchange_directory_option
from topicring.trust import admission, certificates
from topicring.trust.authority import Authority
from topicring.trust.names import is_own_publisher


@click.command("request-admission")
@add_exchange_directory_option
@click.option("--name", required=True, help="The institution's name, in lower case.")
@click.option("--output", type=OUTPUT_FILE, help="[default: NAME.csr]")
def request_admission(exchange_directory: Path, name: str, output: Path | None) -> None:
    """Create an institution's key, and a signing request for the administrator.

    \b
    Example:
      topicring request-admission --exchange-dir polar-lab --name polar-lab
    """
    request, fingerprint = admission.request_admission(exchange_directory, name)
    output = output or Path(f"{name}.csr")
    output.write_text(request)
    click.echo(
        f"Send {output} to the administrator. Its fingerprint is {fingerprint}.\n"
        f"Back up {exchange_directory} and keep it private: it holds the institution's key."
    )


@click.command("admit-institution")
@click.argument("request_path", metavar="REQUEST", type=EXISTING_FILE)
@add_exchange_directory_option
@click.option("--name", required=True, help="The name that the request must have.")
@click.option("--output", type=OUTPUT_FILE, help="[default: NAME.admission.json]")
@click.option("--new-key", is_flag=True, help="Admit a known institution that has lost its key.")
def admit_institution(
    request_path: Path, exchange_directory: Path, name: str, output: Path | None, new_key: bool
) -> None:
    """Let an institution issue its own peers and tokens, under its own name.

    \b
    Example:
      topicring admit-institution polar-lab.csr --exchange-dir exchange --name polar-lab
    """
    authority = Authority.load(exchange_directory)
    needs_reissue = not certificates.allows_intermediates(authority.issuer.certificate)
    answer, fingerprint = admission.admit_institution(
        authority, name, request_path.read_bytes(), allows_new_key=new_key
    )
    output = output or Path(f"{name}.admission.json")
    output.write_bytes(msgspec.json.format(msgspec.json.encode(answer)))
    click.echo(
        f"Send {output} to {name}, once it has confirmed its fingerprint, {fingerprint}.\n"
        f"The exchange's fingerprint is {_compute_exchange_fingerprint(authority)}."
    )
    publishers = {issuance.name for issuance in authority.read_issuances() if issuance.token_id}
    if covered := sorted(
        publisher for publisher in publishers if is_own_publisher(publisher, name)
    ):
        click.echo(f"It can then issue tokens for these existing publishers: {', '.join(covered)}")
    if needs_reissue:
        click.echo(
            "The root certificate was reissued to allow institutions. Peers refuse them until you "
            "run `topicring renew --via ADDRESS`."
        )


@click.command("accept-admission")
@click.argument("admission_path", metavar="ADMISSION", type=EXISTING_FILE)
@add_exchange_directory_option
def accept_admission(admission_path: Path, exchange_directory: Path) -> None:
    """Install the administrator's answer in the institution's directory.

    \b
    Example:
      topicring accept-admission polar-lab.admission.json --exchange-dir polar-lab
    """
    authority = admission.accept_admission(exchange_directory, admission_path.read_bytes())
    click.echo(
        f"{authority.institution} is admitted to exchange {authority.manifest.exchange_id}, whose "
        f"fingerprint is {_compute_exchange_fingerprint(authority)}.\n"
        "`issue-peer`, `issue-token`, `renew` and `revoke` now work with this directory."
    )


def _compute_exchange_fingerprint(authority: Authority) -> str:
    return admission.compute_fingerprint(authority.stored.ca_certificate)
