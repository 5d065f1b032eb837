"""The one numba configuration, typed so that mypy still checks calls to a kernel."""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba

F = TypeVar("F", bound=Callable[..., Any])


def compile_kernel(**options: Any) -> Callable[[F], F]:
    """Return `numba.njit` with an on-disk cache. Arithmetic is IEEE 754 unless `options` differ."""
    return cast(Callable[[F], F], numba.njit(cache=True, error_model="numpy", **options))
