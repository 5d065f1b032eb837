"""The one numba configuration, typed so that mypy still checks calls to a kernel."""

import functools
import hashlib
import logging
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar, cast

import numba
from numba.core import caching

F = TypeVar("F", bound=Callable[..., Any])

# Every kernel, and every constant that a kernel reads, is in one of these.
_KERNEL_PACKAGES = ("curve", "model", "index")


def compile_kernel(**options: Any) -> Callable[[F], F]:
    """Return `numba.njit` with an on-disk cache. Arithmetic is IEEE 754 unless `options` differ."""

    def decorate(function: F) -> F:
        # The setting is global, and the importing program may have kernels of its own.
        default_locators = numba.config.CACHE_LOCATOR_CLASSES
        numba.config.CACHE_LOCATOR_CLASSES = ",".join(
            f"{__name__}.{locator.__name__}" for locator in _PackageStamp.__subclasses__()
        )
        try:
            return cast(F, numba.njit(cache=True, error_model="numpy", **options)(function))
        except RuntimeError:  # No locator has a writable directory.
            _warn_about_missing_cache()
            return cast(F, numba.njit(error_model="numpy", **options)(function))
        finally:
            numba.config.CACHE_LOCATOR_CLASSES = default_locators

    return decorate


def bind_kernel(kernel: F, *example_arguments: object) -> F:
    """Return the machine code of `kernel` for the types of `example_arguments`.

    The result skips numba's type dispatch, which with cold caches costs as much as a search. It
    checks no array's type, so every call must pass the types of the examples.
    """
    return cast(F, cast(Any, kernel).compile(tuple(map(numba.typeof, example_arguments))))


def bind_on_first_call(kernel: F) -> F:
    """Return `kernel`, bound as by `bind_kernel` to the types of its first call's arguments."""
    bound: F | None = None

    def call_kernel(*arguments: object) -> Any:
        nonlocal bound
        if bound is None:
            bound = bind_kernel(kernel, *arguments)
        return bound(*arguments)

    return cast(F, call_kernel)


@functools.cache
def _warn_about_missing_cache() -> None:
    # The temporary directory is no fallback: another user could put machine code there.
    logging.getLogger(__name__).warning(
        "neither the package nor the home directory is writable, so every start compiles the "
        "kernels; set NUMBA_CACHE_DIR to a writable directory"
    )


class _PackageStamp:
    """Invalidates a cached kernel when any kernel source changes.

    numba checks only a kernel's own file, so after an upgrade it would run the old code of callees
    from other files.
    """

    @staticmethod
    @functools.cache
    def get_source_stamp() -> bytes:
        root = Path(__file__).parent.parent
        paths = sorted(path for name in _KERNEL_PACKAGES for path in (root / name).glob("*.py"))
        return hashlib.sha256(b"".join(path.read_bytes() for path in paths)).digest()


class _ConfiguredLocator(_PackageStamp, caching.UserProvidedCacheLocator):  # type: ignore[misc]
    pass


class _InTreeLocator(_PackageStamp, caching.InTreeCacheLocator):  # type: ignore[misc]
    pass


class _UserWideLocator(_PackageStamp, caching.UserWideCacheLocator):  # type: ignore[misc]
    pass
