"""The three commands that admit an institution."""

from pathlib import Path

import click
import msgspec

from topicring.cli.operator_options import EXISTING_FILE, OUTPUT_FILE, add_exchange_directory_option
from topicring.runtime.files import write_output_file
from topicring.trust import admission, certificates
from topicring.trust.authority import Authority
from topicring.trust.names import is_own_publisher

_LIMIT = click.IntRange(0, 10**12)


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
    write_output_file(output, request.encode())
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
@click.option(
    "--max-descriptors",
    type=_LIMIT,
    help="The most descriptors that its publishers may have together; 0 for no limit.",
)
@click.option(
    "--max-peers",
    type=_LIMIT,
    help="The most of its peers that may hold a range; 0 for no limit.",
)
def admit_institution(
    request_path: Path,
    exchange_directory: Path,
    name: str,
    output: Path | None,
    new_key: bool,
    max_descriptors: int | None,
    max_peers: int | None,
) -> None:
    """Let an institution issue its own peers and tokens, under its own name.

    To change its limits, admit the same request again. A limit that is not given stays as it was,
    and a new institution has none.

    \b
    Example:
      topicring admit-institution polar-lab.csr --exchange-dir exchange --name polar-lab \\
        --max-descriptors 5000000 --max-peers 4
    """
    authority = Authority.load(exchange_directory)
    needs_reissue = not certificates.allows_intermediates(authority.issuer.certificate)
    previous_limits = authority.read_institution_limits().get(name)
    answer, fingerprint = admission.admit_institution(
        authority,
        name,
        request_path.read_bytes(),
        allows_new_key=new_key,
        max_descriptors=max_descriptors,
        max_peers=max_peers,
    )
    output = output or Path(f"{name}.admission.json")
    write_output_file(output, msgspec.json.format(msgspec.json.encode(answer)))
    click.echo(
        f"Send {output} to {name}, once it has confirmed its fingerprint, {fingerprint}.\n"
        f"The exchange's fingerprint is {_compute_exchange_fingerprint(authority)}."
    )
    limits = certificates.read_limits(certificates.decode_chain(answer.certificate)[0])
    click.echo(_describe_limits(limits))
    if previous_limits not in (None, limits):
        click.echo(
            "Run `topicring renew --via ADDRESS` to apply them now, also to its earlier tokens."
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
        f"{_describe_limits(certificates.read_limits(authority.issuer.certificate))}\n"
        "`issue-peer`, `issue-token`, `renew` and `revoke` now work with this directory."
    )


def _describe_limits(limits: certificates.InstitutionLimits) -> str:
    descriptors, peers = (
        f"at most {limit:,}" if limit else "any number of"
        for limit in (limits.max_descriptors, limits.max_peers)
    )
    return f"Its limits: {descriptors} descriptors, and {peers} peers."


def _compute_exchange_fingerprint(authority: Authority) -> str:
    return admission.compute_fingerprint(authority.stored.ca_certificate)
