"""A re-harvest: each publisher sends batches of new, edited, moved and withdrawn random sources."""

import asyncio
import random
import time

import msgspec
import numpy as np

from topicring.bench.api import ExchangeApi
from topicring.bench.catalogs import ABSENT, Catalog, Changes, Indexes
from topicring.bench.history import Answer
from topicring.bench.http_client import HttpClient
from topicring.bench.measurements import Traffic, record_latency
from topicring.bench.settings import BenchmarkError, Settings, Target
from topicring.model.api import QueryResponse

MIN_BATCH_ROWS = 500
MAX_BATCH_ROWS = 1000
MAX_PENDING_BATCHES = 8  # Of one publisher. The schedule falls behind rather than exceed them.
# Of the changes to registered sources. The others are edits, and an absent source is registered.
MOVED_SHARE = 0.2
WITHDRAWN_SHARE = 0.1
LOADED_SHARE = 1 / (1 + WITHDRAWN_SHARE)  # The steady state of those rules.
CHECKED_BATCH_SHARE = 0.25


def create_catalogs(settings: Settings) -> list[Catalog]:
    """The ids are not derived from the seed: an interrupted run may have left its rows behind."""
    count = settings.harvest_publisher_count if settings.harvest_rate else 0
    if settings.harvest_source_count < MAX_PENDING_BATCHES * count:
        raise BenchmarkError(
            f"--harvest-sources must be at least {MAX_PENDING_BATCHES} for each of the {count} "
            f"publishers, got {settings.harvest_source_count}"
        )
    return [
        Catalog(random.getrandbits(48), settings.harvest_source_count // count)
        for _ in range(count)
    ]


async def load_catalog(
    target: Target, settings: Settings, catalogs: list[Catalog], index: int
) -> Catalog:
    """Register the earlier harvest, which the timed one changes."""
    catalog = catalogs[index]
    sources = np.arange(int(LOADED_SHARE * len(catalog.rows)))
    catalog.assign_rows(sources)
    async with HttpClient(target.urls) as client:
        harvester = _Harvester(client, target, settings, catalog, index)
        for start in range(0, len(sources), settings.batch_size):
            await harvester.register_sources(sources[start : start + settings.batch_size])
    return catalog


async def harvest_catalog(
    target: Target, settings: Settings, catalogs: list[Catalog], start_time: float, index: int
) -> tuple[Catalog, Traffic, list[Answer]]:
    """Change the catalog through the warm-up, and the timed stage from `start_time`."""
    async with HttpClient(target.entry_urls) as client:
        harvester = _Harvester(client, target, settings, catalogs[index], index)
        await harvester.run_schedule(start_time)
    return catalogs[index], harvester.traffic, harvester.answers


async def delete_catalog(target: Target, catalogs: list[Catalog], index: int) -> None:
    ids = catalogs[index].list_ids(np.flatnonzero(catalogs[index].rows != ABSENT))
    async with HttpClient(target.urls) as client:
        api = ExchangeApi(client, target.get_harvest_token(index), target.topic_space)
        await api.delete_ids(ids)


class _Harvester:
    def __init__(
        self, client: HttpClient, target: Target, settings: Settings, catalog: Catalog, index: int
    ) -> None:
        self.traffic = Traffic()
        self.answers: list[Answer] = []
        self._api = ExchangeApi(client, target.get_harvest_token(index), target.topic_space)
        self._settings = settings
        self._catalog = catalog
        self._rng = np.random.default_rng([settings.seed, index, len(catalog.changes)])
        self._is_pending = np.zeros(len(catalog.rows), np.bool)  # No source is in two batches.
        self._slots = asyncio.Semaphore(MAX_PENDING_BATCHES)

    async def run_schedule(self, start_time: float) -> None:
        settings = self._settings
        row_rate = settings.harvest_rate / settings.harvest_publisher_count
        max_rows = len(self._is_pending) // MAX_PENDING_BATCHES
        end_time = start_time + settings.duration
        scheduled_at = start_time - settings.warmup
        async with asyncio.TaskGroup() as tasks:
            while True:
                row_count = min(int(self._rng.integers(MIN_BATCH_ROWS, MAX_BATCH_ROWS)), max_rows)
                scheduled_at += row_count / row_rate
                await asyncio.sleep(min(scheduled_at, end_time) - time.monotonic())
                await self._slots.acquire()
                if max(scheduled_at, time.monotonic()) >= end_time:
                    return
                sources = self._rng.choice(np.flatnonzero(~self._is_pending), row_count, False)
                self._is_pending[sources] = True
                is_timed = scheduled_at >= start_time
                tasks.create_task(self._change_sources(sources, scheduled_at, is_timed))

    async def register_sources(self, sources: Indexes) -> None:
        catalog = self._catalog
        descriptors = catalog.build_descriptors(self._settings.profile, sources)
        changes = self._record_changes(catalog.rows[sources], catalog.revisions[sources])
        catalog.record_ids(sources, await self._api.register_batch(descriptors))
        changes.acknowledged_at = time.monotonic()

    async def _change_sources(self, sources: Indexes, scheduled_at: float, is_timed: bool) -> None:
        """A moved source's old row is deleted only after its new one is acknowledged."""
        catalog, draws = self._catalog, self._rng.random(len(sources))
        is_absent = catalog.rows[sources] == ABSENT
        is_withdrawn = ~is_absent & (draws < WITHDRAWN_SHARE)
        is_outdated = ~is_absent & (draws < WITHDRAWN_SHARE + MOVED_SHARE)
        outdated = sources[is_outdated]
        outdated_rows, outdated_ids = catalog.rows[outdated], catalog.list_ids(outdated)
        catalog.revisions[sources] += 1
        catalog.assign_rows(sources[(is_absent | is_outdated) & ~is_withdrawn])
        catalog.rows[sources[is_withdrawn]] = ABSENT

        registered = sources[~is_withdrawn]
        await self.register_sources(registered)
        await self._query_changed_row(catalog.rows[registered])
        changes = self._record_changes(outdated_rows, np.full(len(outdated), ABSENT))
        await self._api.delete_ids(outdated_ids)
        changes.acknowledged_at = time.monotonic()
        if is_timed:
            self.traffic.harvested_row_count += len(sources)
            record_latency(self.traffic.harvest_latencies, time.monotonic() - scheduled_at)
        self._is_pending[sources] = False
        self._slots.release()
        await self._query_changed_row(outdated_rows)

    def _record_changes(self, rows: Indexes, revisions: Indexes) -> Changes:
        self._catalog.changes.append(changes := Changes(rows, revisions, time.monotonic()))
        return changes

    async def _query_changed_row(self, rows: Indexes) -> None:
        """A stale replica shows best in an immediate query for a written vector."""
        if not (len(rows) and self._settings.check_count):
            return
        if self._rng.random() < CHECKED_BATCH_SHARE:
            row = self._rng.choice(rows, 1)
            vector = self._catalog.derive_vectors(self._settings.profile, row)[0].tolist()
            sent_at = time.monotonic()
            body = await self._api.send_query(vector, self._settings.k)
            if not msgspec.json.decode(body, type=QueryResponse).partial:
                self.answers.append(Answer(vector, sent_at, time.monotonic(), body))
