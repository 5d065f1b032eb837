"""The operations that a peer answers from its own state, and the web page's files."""

import asyncio
import errno
import functools
from importlib import resources

import msgspec
import psutil

from topicring.membership.stop_request import REQUEST_TIMEOUT
from topicring.model import api
from topicring.model.errors import OverloadedError, TopicringError, UnavailableError
from topicring.model.worker_names import parse_worker_name
from topicring.server.control import CommandHandler
from topicring.server.http.parameters import parse_boolean
from topicring.server.http.responses import NO_STORE, Response, encode_json
from topicring.server.http.routing import Operation, RoutedRequest
from topicring.server.metrics import CONTENT_TYPE, ExportedFamily, Metrics, render_worker_text
from topicring.server.peer import Peer
from topicring.server.peer_list import describe_peers
from topicring.server.supervisor.worker import Worker
from topicring.server.views import describe_ring, describe_status

_ASSET_TYPES = {
    "html": "text/html",
    "css": "text/css",
    "js": "text/javascript",
    "svg": "image/svg+xml",
}
_ASSET_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
        "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
        "require-trusted-types-for 'script'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}


class InspectionHandlers:
    def __init__(self, peer: Peer, metrics: Metrics, worker: Worker | None = None) -> None:
        self._peer = peer
        self._metrics = metrics
        self._worker = worker

    def create_worker_commands(self) -> dict[str, CommandHandler]:
        """Return the control commands by which one worker answers for its whole host."""

        async def export_metrics(_: object) -> list[ExportedFamily]:
            return self._metrics.export_families()

        return {
            "get-status": lambda arguments: self._describe_status(arguments["has_memory"]),
            "get-metrics": export_metrics,
            "request-stop": lambda _: self._peer.request_stop(),
        }

    async def describe_host(self, has_memory: bool = False) -> api.Status:
        """Return the status of the first worker that answers, with those of all in `workers`."""
        status = await self._describe_status(has_memory)
        if self._worker is None:
            return status
        statuses, reasons = [status], {}
        results = await self._worker.call_workers("get-status", has_memory=has_memory)
        for name, result in results.items():
            if isinstance(result, TopicringError):
                reasons[name] = str(result)
            else:
                statuses.append(msgspec.convert(result, api.Status))
        statuses.sort(key=lambda status: parse_worker_name(status.name))
        return msgspec.structs.replace(statuses[0], workers=[*statuses], stopped_workers=reasons)

    async def request_host_stop(self) -> api.StopDecision:
        """Ask the groups of all workers. A grant that goes unused expires."""
        if (worker := self._worker) is None:
            return await self._peer.request_stop()
        results, own_decision = await asyncio.gather(
            worker.call_workers("request-stop", REQUEST_TIMEOUT + 1), self._peer.request_stop()
        )
        decisions: dict[str, api.StopDecision] = {worker.name: own_decision}
        for name, result in results.items():
            decisions[name] = (
                api.StopDecision(f"it {result}")
                if isinstance(result, TopicringError)
                else msgspec.convert(result, api.StopDecision)
            )
        for name, decision in sorted(decisions.items(), key=lambda item: not item[1].final):
            if decision.reason:
                return msgspec.structs.replace(decision, reason=f"worker {name}: {decision.reason}")
        return api.StopDecision(None)

    def list_operations(self) -> list[Operation]:
        return [
            Operation("ring", "GET", "/v1/ring", self._get_ring, "local", api.Ring),
            Operation("peers", "GET", "/v1/peers", self._get_peers, "local", api.PeerList),
            Operation("exchange", "GET", "/v1/exchange", self._get_exchange, "local", api.Exchange),
            Operation(
                "status",
                "GET",
                "/v1/status",
                self._get_status,
                "local",
                api.Status,
                parameters=("memory", "timeout_ms"),
            ),
            Operation("livez", "GET", "/livez", self._check_live, "local", api.ProbeResponse),
            Operation("readyz", "GET", "/readyz", self._check_ready, "local", api.ProbeResponse),
            Operation("metrics", "GET", "/metrics", self._get_metrics, "local"),
        ]

    async def _get_ring(self, call: RoutedRequest) -> Response:
        """Return this peer's map of the ring."""
        return Response(encode_json(describe_ring(self._peer)))

    async def _get_peers(self, call: RoutedRequest) -> Response:
        """Return every peer of the ring with its state, also the lost ones."""
        survey = await self._peer.surveyor.survey_ring()
        return Response(encode_json(describe_peers(self._peer, survey)))

    async def _get_exchange(self, call: RoutedRequest) -> Response:
        """Return the exchange's manifest."""
        return Response(encode_json(api.describe_exchange(self._peer.manifest)))

    async def _get_status(self, call: RoutedRequest) -> Response:
        """Return this peer's state."""
        has_memory = parse_boolean(call.parameters, "memory")
        return Response(encode_json(await self.describe_host(has_memory)))

    async def _describe_status(self, has_memory: bool) -> api.Status:
        pss_bytes = None
        if has_memory:
            # The kernel walks the page tables for this, which takes milliseconds.
            try:
                memory = await self._peer.runtime.run_in_worker(psutil.Process().memory_full_info)
            except OSError as error:
                if error.errno not in (errno.EMFILE, errno.ENFILE):
                    raise
                raise OverloadedError(
                    "memory=true needs a file descriptor, and none is free"
                ) from error
            pss_bytes = memory.pss
        return describe_status(self._peer, pss_bytes, self._metrics.compute_mean_fanout())

    async def _check_live(self, call: RoutedRequest) -> Response:
        """Succeed while the process serves HTTP."""
        return Response(encode_json(api.ProbeResponse("live")))

    async def _check_ready(self, call: RoutedRequest) -> Response:
        """Succeed while this peer is caught up and knows an owner for every id."""
        reason = self._peer.get_status().unready_reason
        if reason is not None:
            raise UnavailableError(reason)
        return Response(encode_json(api.ProbeResponse("ready")))

    async def _get_metrics(self, call: RoutedRequest) -> Response:
        """Return metrics in the Prometheus text format."""
        headers = ("Content-Type", CONTENT_TYPE), NO_STORE
        if self._worker is None:
            return Response(self._metrics.render_text(), headers=headers)
        results = await self._worker.call_workers("get-metrics")
        families = {name: f for name, f in results.items() if not isinstance(f, TopicringError)}
        families[self._worker.name] = self._metrics.export_families()
        return Response(render_worker_text(families), headers=headers)


def list_asset_operations() -> list[Operation]:
    """Return one operation for each packaged file, so that no request path reaches the disk."""
    return [
        Operation(
            "page",
            "GET",
            "/" if asset.name == "index.html" else f"/static/{asset.name}",
            functools.partial(_get_asset, asset.read_bytes(), content_type),
            "asset",
        )
        for asset in (resources.files(__package__) / "static").iterdir()
        if (content_type := _ASSET_TYPES.get(asset.name.rpartition(".")[2]))
    ]


async def _get_asset(content: bytes, content_type: str, call: RoutedRequest) -> Response:
    headers = (("Content-Type", f"{content_type}; charset=utf-8"), *_ASSET_HEADERS.items())
    return Response(content, headers=headers)
