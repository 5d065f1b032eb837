"""Retirements of a root as earlier releases signed them."""

import msgspec


def remove_retirement_list(authority):
    """Replace the directory's last update, a retirement, by the one that release 0.4.0 signed."""
    update = msgspec.structs.replace(authority.roots.current, revocations=None)
    signed_update = authority.sign_document(update, "root-update")
    authority.save_changes(root_updates=(*authority.roots.signed_updates[:-1], signed_update))
