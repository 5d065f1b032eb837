"""The mark of a test that shows a known issue."""

import pytest


def mark_open_bug(reason, match="open bug"):
    """Expect a failure whose message matches `match`. Any other, as in the setup, fails the test.

    By default, the assertion that shows the bug must have the message "open bug".
    """
    expected_error = pytest.RaisesExc(BaseException, match=match)
    return pytest.mark.xfail(strict=True, raises=expected_error, reason=reason)
