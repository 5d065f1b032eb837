"""Kills founders while `bootstrap` runs. The ring must form by itself if a majority stored it."""

import asyncio
import contextlib
import logging
from unittest import mock

from tests.support.simulation.recovery_operator import recover_ranges
from topicring.model.errors import TopicringError
from topicring.model.ring import COPY_COUNT

logger = logging.getLogger(__name__)

_BOOTSTRAP_TIMEOUT = 20.0
_POLL_INTERVAL = 0.0002


async def bootstrap_ring_with_crashes(exchange, founder_count):
    rng = exchange.scheduler.create_rng("bootstrap")
    founders = await exchange.start_founders(founder_count)
    # As in the manual, founders may name each other with `--join`. They then need no operator.
    has_seeds = exchange.scheduler.create_rng("founder seeds").random() < 0.5
    seeds = [node.address for node in founders] if has_seeds else []
    with mock.patch.object(exchange, "choose_seeds", return_value=seeds):
        is_successful = await _bootstrap_with_crashes(exchange, founders, rng)
        if _has_stored_minority(founders):
            exchange.counters["foundings_with_grant"] += 1
            await recover_ranges(exchange, next(node for node in founders if node.stored_identity))
        if has_seeds or is_successful:
            await exchange.wait_until_converged()
            return
        await exchange.wait_until(lambda: sum(node.is_ready for node in founders) >= COPY_COUNT)
    # A founder that stored nothing, and that the ring has since replaced, knows no address of it.
    exchange.counters["founders_given_seeds"] += sum(not n.stored_identity for n in founders)
    exchange.replace_stale_seeds()
    await exchange.wait_until_converged()


async def _bootstrap_with_crashes(exchange, founders, rng):
    """Return whether a `bootstrap` command reported success."""
    victims = rng.sample(founders, rng.randint(1, len(founders)))
    bootstrap = exchange.scheduler.driver.spawn(_attempt_bootstrap(exchange, founders))
    if rng.random() < 0.7:
        await exchange.wait_until(lambda: _has_stored_founder(founders), _POLL_INTERVAL)
    else:
        await asyncio.sleep(10 ** rng.uniform(-3, 0))
    logger.info("fault bootstrap_crash: %s", " ".join(node.name for node in victims))
    exchange.counters["fault.bootstrap_crash"] += 1
    for node in victims:
        node.kill()
    await asyncio.sleep(rng.choice((0.1, 2.0, 30.0)))
    for node in victims:
        node.start()
    is_successful = await bootstrap
    await exchange.wait_until(lambda: all(node.peer for node in founders))
    if not _has_stored_founder(founders):
        await exchange.run_bootstrap(founders)
        return True
    return is_successful


def _has_stored_founder(founders):
    return any(node.stored_identity for node in founders)


def _has_stored_minority(founders):
    """Return whether most voters of the first state lack it, as they would after losing disks."""
    stored = [node for node in founders if node.stored_identity]
    configuration = stored[0].drive.image.replica.snapshot.point.configuration
    names = {node.name for node in stored}
    slots = configuration.get_slots()
    return 2 * sum(slot.peer.name in names for slot in slots) < len(slots)


async def _attempt_bootstrap(exchange, founders):
    with contextlib.suppress(TopicringError, TimeoutError):
        async with asyncio.timeout(_BOOTSTRAP_TIMEOUT):
            await exchange.run_bootstrap(founders)
            return True
    return False
