"""The one numba configuration, typed so that mypy still checks calls to a kernel."""

import functools
import hashlib
import logging
import os
import pickle
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar, cast

import numba
import numpy as np
from numba.core import caching

F = TypeVar("F", bound=Callable[..., Any])

# Every kernel, and every constant that a kernel reads, is directly in one of these.
_KERNEL_PACKAGES = ("curve", "model", "index", "index/search")
_DIGEST_BYTES = hashlib.sha256().digest_size
# Set it to check the arguments of bound kernels, as the tests do. It is off by default because a
# check costs more than the dispatch that binding saves. See journal/safety-net.md.
CHECK_VARIABLE = "TOPICRING_CHECK_KERNELS"


def compile_kernel(**options: Any) -> Callable[[F], F]:
    """Return `numba.njit` with an on-disk cache. Arithmetic is IEEE 754 unless `options` differ."""

    def decorate(function: F) -> F:
        # Without `_nrt`, a kernel would inherit that option from whichever caller compiles it.
        kernel = numba.njit(error_model="numpy", **{"_nrt": True, **options})(function)
        # The setting is global, and the importing program may have kernels of its own.
        default_locators = numba.config.CACHE_LOCATOR_CLASSES
        numba.config.CACHE_LOCATOR_CLASSES = ",".join(
            f"{__name__}.{locator.__name__}" for locator in _PackageStamp.__subclasses__()
        )
        try:
            kernel._cache = _KernelCache(function)
        except RuntimeError:  # No locator has a writable directory.
            _warn_about_missing_cache()
        finally:
            numba.config.CACHE_LOCATOR_CLASSES = default_locators
        return cast(F, kernel)

    return decorate


def compile_borrowing_kernel(**options: Any) -> Callable[[F], F]:
    """Like `compile_kernel`, without reference counts. Only another kernel may call the result.

    That caller keeps the arguments alive. numba refuses an allocation in a borrowing kernel, and an
    array that a callee returns to it would leak.
    """
    return compile_kernel(_nrt=False, no_cpython_wrapper=True, no_cfunc_wrapper=True, **options)


def bind_kernel(kernel: F, *example_arguments: object) -> F:
    """Return the machine code of `kernel` for the types of `example_arguments`.

    The result skips numba's type dispatch, which with cold caches costs as much as a search. Unless
    CHECK_VARIABLE is set, it checks no type, so every call must pass the types of the examples.
    """
    bound = cast(Any, kernel).compile(tuple(map(numba.typeof, example_arguments)))
    if not os.environ.get(CHECK_VARIABLE):
        return cast(F, bound)
    expected_types = list(map(_describe_type, example_arguments))

    def call_checked(*arguments: object) -> Any:
        for index, (argument, expected) in enumerate(zip(arguments, expected_types, strict=True)):
            if not (actual := _describe_type(argument)) >= expected:
                raise TypeError(
                    f"argument {index} of the kernel {kernel.__name__} must have the properties "
                    f"{expected - actual}, got {actual}"
                )
        return bound(*arguments)

    return cast(F, call_checked)


def _describe_type(value: object) -> set[object]:
    """Return the properties of `value` on which machine code for its type may rely."""
    if isinstance(value, np.ndarray):
        flags = {name for name in ("C_CONTIGUOUS", "ALIGNED", "WRITEABLE") if value.flags[name]}
        return {value.dtype, f"ndim={value.ndim}", *flags}
    if isinstance(value, tuple):
        items = enumerate(map(_describe_type, value))
        return {f"length={len(value)}", *((i, item) for i, parts in items for item in parts)}
    if isinstance(value, int | np.integer | np.bool_):
        return {"integer", "number"}  # The caller's wrapper converts a number to the bound type.
    return {"number"} if isinstance(value, float | np.floating) else {type(value)}


def bind_on_first_call(kernel: F) -> F:
    """Return `kernel`, bound as by `bind_kernel` to the types of its first call's arguments."""
    bound: F | None = None

    def call_kernel(*arguments: object) -> Any:
        nonlocal bound
        if bound is None:
            bound = bind_kernel(kernel, *arguments)
        return bound(*arguments)

    return cast(F, call_kernel)


def find_cold_cache(kernel: Callable[..., Any]) -> Path | None:
    """Return the cache directory of `kernel`, unless it has none or has been compiled."""
    cache = cast(Any, kernel)._cache
    if not isinstance(cache, _KernelCache) or cast(Any, kernel).signatures:
        return None
    return None if cache._cache_file._load_index() else Path(cache.cache_path)


@functools.cache
def _warn_about_missing_cache() -> None:
    # The temporary directory is no fallback: another user could put machine code there.
    logging.getLogger(__name__).warning(
        "neither the package nor the home directory is writable, so every start compiles the "
        "kernels; set NUMBA_CACHE_DIR to a writable directory"
    )


@functools.cache
def _warn_about_failed_write(reason: str | None) -> None:
    logging.getLogger(__name__).warning(
        "cannot write the kernel cache (%s), so the next start compiles the kernels again; free "
        "some space, or set NUMBA_CACHE_DIR to another directory",
        reason,
    )


class _VerifiedCacheFile(caching.IndexDataCacheFile):  # type: ignore[misc]
    """Treats a damaged or outdated file as a miss.

    numba syncs no file, writes the index before the data, and reuses the data files' names. So an
    intact index can lead to an empty file, or to the machine code of another signature or release.
    """

    def load(self, key: object) -> object:
        origin, data = super().load(key) or (None, None)
        return data if origin == (self._version, self._source_stamp, key) else None

    def save(self, key: object, data: object) -> None:
        super().save(key, ((self._version, self._source_stamp, key), data))

    def _load_index(self) -> object:
        try:
            return dict(super()._load_index())
        except Exception:  # Unpickling can raise anything.
            return {}

    def _load_data(self, name: str) -> object:
        content = Path(self._data_path(name)).read_bytes()
        digest, pickled = content[:_DIGEST_BYTES], content[_DIGEST_BYTES:]
        return pickle.loads(pickled) if hashlib.sha256(pickled).digest() == digest else None

    def _save_data(self, name: str, data: object) -> None:
        pickled = self._dump(data)
        with self._open_for_write(self._data_path(name)) as file:
            file.write(hashlib.sha256(pickled).digest() + pickled)


class _KernelCache(caching.FunctionCache):  # type: ignore[misc]
    def __init__(self, function: Callable[..., Any]) -> None:
        super().__init__(function)
        self._cache_file = _VerifiedCacheFile(
            self.cache_path, self._impl.filename_base, _PackageStamp.get_source_stamp()
        )

    def save_overload(self, signature: object, result: object) -> None:
        try:
            super().save_overload(signature, result)
        except OSError as error:
            _warn_about_failed_write(error.strerror)


class _PackageStamp:
    """Invalidates a cached kernel when any kernel source changes.

    numba checks only a kernel's own file, so after an upgrade it would run the old code of callees
    from other files.
    """

    @staticmethod
    @functools.cache
    def get_source_stamp() -> bytes:
        root = Path(__file__).parent.parent
        paths = sorted(path for name in _KERNEL_PACKAGES for path in (root / name).iterdir())
        sources = (path.read_bytes() for path in paths if path.suffix == ".py")
        return hashlib.sha256(b"".join(sources)).digest()


class _ConfiguredLocator(_PackageStamp, caching.UserProvidedCacheLocator):  # type: ignore[misc]
    pass


class _InTreeLocator(_PackageStamp, caching.InTreeCacheLocator):  # type: ignore[misc]
    pass


class _UserWideLocator(_PackageStamp, caching.UserWideCacheLocator):  # type: ignore[misc]
    pass
