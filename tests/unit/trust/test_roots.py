from topicring.trust.replacement import introduce_root
from topicring.trust.roots import RootUpdate
from topicring.trust.signing import sign_document


def test_only_the_newest_root_can_sign_the_next_update(authority):
    previous_root, previous_key = authority.roots.newest_root, authority.stored.signing_key
    introduce_root(authority)
    roots = authority.roots
    update = RootUpdate(len(roots.updates), (previous_root,))

    def add_update(signing_key):
        return roots.add_updates([sign_document(update, "root-update", "test", signing_key)])

    assert add_update(previous_key) == roots
    assert add_update(authority.stored.signing_key).current == update
