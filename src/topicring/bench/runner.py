"""The phases of a benchmark: load, settle, measure, check and clean up."""

import asyncio
import math
import time
from collections.abc import Callable, Iterable

import msgspec
import psutil

from topicring.bench import harvest, monitor, workload
from topicring.bench.api import ExchangeApi
from topicring.bench.checker import ListingChecker, Violation, check_answers
from topicring.bench.driver import drive_share
from topicring.bench.history import History, Write, encode_registration
from topicring.bench.http_client import HttpClient
from topicring.bench.loader import list_loaded_parts, load_share
from topicring.bench.measurements import Load, Measurements, Stage, increment_count, merge_traffic
from topicring.bench.rows import format_loaded_source
from topicring.bench.settings import BenchmarkError, Settings, Target
from topicring.bench.workers import WorkerPool
from topicring.model import api as bodies
from topicring.model.topic_space import check_topic_space

PREPARATION_TIME = 0.5
# With `start_at`, stages follow a fixed schedule with this gap, so that instances stay aligned.
STAGE_GAP = 10.0
PROGRESS_INTERVAL = 10.0
CLEANUP_CONCURRENCY = 64
MAX_VIOLATION_EXAMPLES = 10


async def run_benchmark(
    target: Target, settings: Settings, report_progress: Callable[[str], None]
) -> Measurements:
    history = History(catalogs=harvest.create_catalogs(settings))
    async with (
        HttpClient(target.urls) as client,
        WorkerPool(settings.process_count) as workers,
        WorkerPool(len(history.catalogs)) as harvesters,
    ):
        api = ExchangeApi(client, target.token, target.topic_space)
        benchmark = _Benchmark(target, settings, api, workers, harvesters, history, report_progress)
        return await benchmark.run_phases()


class _Benchmark:
    def __init__(
        self,
        target: Target,
        settings: Settings,
        api: ExchangeApi,
        workers: WorkerPool,
        harvesters: WorkerPool,
        history: History,
        report_progress: Callable[[str], None],
    ) -> None:
        self._target = target
        self._settings = settings
        self._api = api
        self._workers = workers
        self._harvesters = harvesters  # One process for each catalog.
        self._report_progress = report_progress
        self._results = Measurements(settings)
        self._history = history

    async def run_phases(self) -> Measurements:
        settings, results, client = self._settings, self._results, self._api.client
        await self._verify_manifest()
        load_seconds = await self._load_profile() if await self._is_load_needed() else None
        if self._history.catalogs:
            self._report_progress("Loading the catalogs of the harvest")
            self._history.catalogs = await self._harvesters.run_shares(
                harvest.load_catalog, self._target, settings, self._history.catalogs
            )

        self._report_progress("Waiting for the ring to settle")
        ring, settle_seconds = await monitor.wait_until_settled(self._api, settings)
        if settle_seconds is None:
            self._report_progress(f"The ring still changes after {settings.settle_timeout:g} s")
        results.range_sizes = [entry.descriptor_count for entry in ring.ranges]
        if load_seconds is not None:
            results.load = Load(load_seconds, settle_seconds)
        if settings.idle_duration:
            self._report_progress("Measuring idle CPU")
            results.idle_cpu_cores = await monitor.measure_idle_cpu(client, settings.idle_duration)

        if settings.duration:
            for stage_index in range(len(settings.query_rates)):
                await self._run_stage(stage_index)
        statuses = await monitor.read_statuses(client, "?memory=true")
        results.pss_bytes = {
            name: status.pss_bytes for name, (_, status) in statuses.items() if status.pss_bytes
        }

        if settings.check_listing:
            await self._check_listing()
        try:
            await self._delete_written_descriptors()
        except BenchmarkError as error:
            self._report_progress(f"Some written descriptors remain in the exchange: {error}")
        self._report_progress(f"Checking {len(self._history.answers):,} answers by brute force")
        self._record_violations(check_answers(settings, self._history))
        results.checked_answer_count = len(self._history.answers)
        return results

    async def _verify_manifest(self) -> None:
        exchange = await self._api.read_json("/v1/exchange", bodies.Exchange)
        if self._settings.has_writes:
            check_topic_space(exchange, self._target.topic_space)
        metric = workload.get_metric(self._settings.profile)
        if (exchange.dimensions, exchange.metric) != (workload.DIMENSIONS, metric):
            raise BenchmarkError(
                f"profile {self._settings.profile} needs {workload.DIMENSIONS} dimensions and the "
                f"{metric} metric, but the exchange has {exchange.dimensions} and {exchange.metric}"
            )

    async def _is_load_needed(self) -> bool:
        settings = self._settings
        if settings.load != "auto" or not settings.descriptor_count:
            return settings.load == "always"
        parts = workload.list_parts(settings.descriptor_count, settings.data_seed)
        chunks = workload.generate_part_chunks(settings.profile, parts)
        hits = await self._api.find_nearest(next(chunks)[0].tolist())
        if not hits:
            return True
        count = await self._count_descriptors()
        first_source = format_loaded_source(0, settings.row_size)
        has_first_row = (hits[0].source, hits[0].distance) == (first_source, 0.0)
        # The count is gossiped, so it is approximate.
        if has_first_row and math.isclose(count, settings.descriptor_count, rel_tol=0.05):
            self._report_progress("The profile is already loaded")
            return False
        raise BenchmarkError(
            f"the exchange holds about {count:,} descriptors, which are not the "
            f"{settings.descriptor_count:,} of profile {settings.profile} with data seed "
            f"{settings.data_seed}: use an empty exchange, or --load always to resume a load"
        )

    async def _count_descriptors(self) -> int:
        ring = await self._api.read_json("/v1/ring", bodies.Ring)
        return sum(entry.descriptor_count for entry in ring.ranges)

    async def _load_profile(self) -> float:
        row_count = sum(part.row_count for part in list_loaded_parts(self._settings))
        self._report_progress(f"Loading {row_count:,} descriptors")
        loading = self._workers.run_shares(load_share, self._target, self._settings)
        while (await asyncio.wait([loading], timeout=PROGRESS_INTERVAL))[1]:
            self._report_progress(f"  about {await self._count_descriptors():,} so far")
        started_at = min(await loading)
        return time.monotonic() - started_at

    async def _run_stage(self, stage_index: int) -> None:
        settings = self._settings
        query_rate = settings.query_rates[stage_index]
        self._report_progress(
            f"Sending {query_rate:g} queries/s and {settings.write_rate:g} writes/s "
            f"for {settings.duration:g} s"
        )
        delay = self._compute_start_delay(stage_index) + settings.warmup
        start_time = time.monotonic() + delay
        driving = self._workers.run_shares(
            drive_share, self._target, settings, stage_index, start_time
        )
        harvesting = self._harvesters.run_shares(
            harvest.harvest_catalog, self._target, settings, self._history.catalogs, start_time
        )
        await asyncio.sleep(delay)
        steal_seconds = psutil.cpu_times().steal
        cpu_cores = await monitor.measure_cpu(self._api.client, settings.duration)
        steal_cores = (psutil.cpu_times().steal - steal_seconds) / settings.duration
        shares, harvests = await asyncio.gather(driving, harvesting)
        self._history.catalogs = [catalog for catalog, _, _ in harvests]
        self._history.answers += [answer for _, _, answers in harvests for answer in answers]
        traffic = merge_traffic([share[0] for share in shares] + [share[1] for share in harvests])
        stage = Stage(query_rate, settings.write_rate, traffic, cpu_cores, steal_cores)
        self._results.stages.append(stage)
        for _, history in shares:
            self._history.writes += history.writes
            self._history.answers += history.answers

    def _compute_start_delay(self, stage_index: int) -> float:
        settings = self._settings
        if settings.start_at is None:
            return PREPARATION_TIME
        period = settings.warmup + settings.duration + STAGE_GAP
        delay = settings.start_at + stage_index * period - time.time()
        if delay < 0:
            self._report_progress(
                f"This stage starts {-delay:.1f} s behind the --start-at schedule"
            )
        return max(delay, PREPARATION_TIME)

    async def _check_listing(self) -> None:
        self._report_progress("Comparing the listing with the acknowledged writes")
        checker = ListingChecker(self._settings, self._history.writes, self._history.catalogs)
        self._results.listed_descriptor_count = 0
        async for descriptors in self._api.list_descriptors():
            self._results.listed_descriptor_count += len(descriptors)
            self._record_violations(checker.check_page(descriptors))
        self._record_violations(checker.check_completeness())

    async def _delete_written_descriptors(self) -> None:
        remaining = (write for write in self._history.writes if write.deleted_at == math.inf)
        ids: list[str] = []

        async def collect_ids() -> None:
            for write in remaining:
                ids.append(write.id or await self._repeat_registration(write))

        await asyncio.gather(*(collect_ids() for _ in range(CLEANUP_CONCURRENCY)))
        await self._api.delete_ids(ids)
        catalogs = self._history.catalogs
        await self._harvesters.run_shares(harvest.delete_catalog, self._target, catalogs)

    async def _repeat_registration(self, write: Write) -> str:
        """Return the id. Repeating the key also keeps a delayed copy from taking effect later."""
        body = encode_registration(self._settings, write.source)
        reply = await self._api.write_json("/v1/descriptors", body, write.idempotency_key)
        return msgspec.json.decode(reply, type=bodies.RegisterResponse).id

    def _record_violations(self, violations: Iterable[Violation]) -> None:
        for kind, detail in violations:
            increment_count(self._results.violations, kind)
            if len(self._results.violation_examples) < MAX_VIOLATION_EXAMPLES:
                self._results.violation_examples.append(f"{kind}: {detail}")
