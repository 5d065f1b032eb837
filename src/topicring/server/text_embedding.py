"""A peer's encoder: loaded at the first text query, and run in a thread that clients share."""

import asyncio
import functools
import logging
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from topicring.encoder.encoder import Encoder, load_encoder
from topicring.encoder.errors import EncoderError
from topicring.model.encoder import require_encoder, validate_text
from topicring.model.errors import ErrorReason, OverloadedError, UnavailableError
from topicring.model.manifest import Manifest
from topicring.runtime.scheduler import FairScheduler, Job

T = TypeVar("T")

# A failed load reads or downloads the whole model, so queries must not repeat it at their rate.
LOAD_RETRY_DELAY = 10.0

_logger = logging.getLogger(__name__)


class TextEmbedder:
    def __init__(self, manifest: Manifest) -> None:
        self._manifest = manifest
        # Not one of the runtime's workers, which a download would keep from storage.
        self._thread = ThreadPoolExecutor(1, "encoder")
        self.scheduler = FairScheduler(time.monotonic, self._run_in_thread)
        self._loading: asyncio.Future[Encoder] | None = None
        self._encoder: Encoder | None = None

    @property
    def is_loaded(self) -> bool:
        return self._encoder is not None

    async def wait_for_encoder(self, timeout: float) -> Encoder:
        """Raise UnavailableError if it is not loaded by then: another peer may have it."""
        if self._encoder is not None:
            return self._encoder
        if self._loading is None:
            spec = require_encoder(self._manifest.encoder)
            self._loading = self._run_in_thread(functools.partial(load_encoder, spec))
            self._loading.add_done_callback(self._finish_loading)
        try:
            return await asyncio.wait_for(asyncio.shield(self._loading), timeout)
        except TimeoutError:
            raise UnavailableError(
                "this peer is still loading the encoder", reason=ErrorReason.ENCODER_LOADING
            ) from None
        except EncoderError as error:
            raise UnavailableError(f"this peer cannot embed text: {error}") from None

    async def embed_text(self, text: str, timeout: float, job: Job) -> list[float]:
        """Each text takes one turn of `job`, which is of `scheduler`."""
        validate_text(text)
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout
        encoder = await self.wait_for_encoder(timeout)
        try:
            async with asyncio.timeout_at(deadline), self.scheduler.take_turn(job):
                vector = await self._run_in_thread(functools.partial(encoder.embed_text, text))
        except TimeoutError:
            raise OverloadedError(f"the text was not embedded in {timeout:.3g} s") from None
        coordinates: list[float] = vector.tolist()
        return coordinates

    def _run_in_thread(self, function: Callable[[], T]) -> asyncio.Future[T]:
        return asyncio.get_running_loop().run_in_executor(self._thread, function)

    def _finish_loading(self, loading: asyncio.Future[Encoder]) -> None:
        if (error := loading.exception()) is None:
            self._encoder = loading.result()
        else:
            _logger.warning("text queries are refused: %s", error)
            loading.get_loop().call_later(LOAD_RETRY_DELAY, setattr, self, "_loading", None)
