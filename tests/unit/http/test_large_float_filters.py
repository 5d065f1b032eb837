"""A filter finds a large float64, however many digits its program prints."""

import pytest

from tests.unit.http.test_json_text import filters, post_text

__all__ = ["filters"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is read as an exact integer")
def test_large_float_with_17_digits_means_that_float_or_is_refused(server, filters):
    def post_filter(text):
        query = f'{{"vector": [1, 2, 3], "filter": {{"metadata.n": {text}}}}}'
        return post_text(server, "/v1/query", query)[0]

    value = 8.827320240664538e18
    assert post_filter(repr(value)) == 200
    assert post_filter(f"{value:.17g}") == 400 or filters[0] == filters[1]
