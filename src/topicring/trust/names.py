"""The names of peers and institutions, and which of them an institution may issue.

Whatever an institution issues has a name that ends in `@INSTITUTION`: its peers, its token ids and
its publishers. It may also issue the publisher whose name is its own.
"""

import re

from topicring.model.errors import InvalidRequestError

# X.509 limits a common name to 64 characters. Names also become file names.
_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}")


def validate_name(name: str, kind: str) -> None:
    """`kind` is "peer" or "institution"."""
    if not _NAME.fullmatch(name):
        raise InvalidRequestError(
            f"{kind} name must be 1 to 64 letters, digits, '.', '_' or '-', starting with a letter "
            f"or digit, got {name!r}"
        )


def validate_admitted_name(institution: str) -> None:
    """X.509 name constraints ignore case, so only one spelling may be valid."""
    validate_name(institution, "institution")
    if institution != institution.lower():
        raise InvalidRequestError(f"institution name must be in lower case, got {institution!r}")


def qualify_name(name: str, institution: str) -> str:
    """Return `name` in the namespace of `institution`; "" stands for the administrator."""
    return f"{name}@{institution}" if institution and not is_within(name, institution) else name


def is_within(name: str, institution: str) -> bool:
    return name.endswith(f"@{institution}")


def is_own_publisher(publisher: str, institution: str) -> bool:
    return publisher == institution or is_within(publisher, institution)


def identify_peer(common_name: str, organization: str, has_unit: bool) -> tuple[str, str]:
    """Return the peer name and the institution that a certificate's subject denotes.

    An institution's name constraint puts an organizational unit into every subject that it signs.
    """
    validate_name(common_name, "peer")
    if not has_unit:
        return common_name, organization
    validate_admitted_name(organization)
    return qualify_name(common_name, organization), organization
