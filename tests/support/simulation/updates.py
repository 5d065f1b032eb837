"""Overlapping updates of one source, repeats of their deletions, cancellations and counts."""

import asyncio
import itertools

from tests.support.simulation.client import WRITE_TIMEOUT
from tests.support.simulation.history import ViolationError

_PUBLISHER = "updater"
_TIMEOUTS = (0.05, 1.0, WRITE_TIMEOUT, WRITE_TIMEOUT)


class UpdateSource:
    def __init__(self, exchange, client, vectors):
        self.rng = exchange.scheduler.create_rng("updates")
        self._client = client
        self._vectors = vectors
        self._sources = (f"updated-{number}" for number in itertools.count())

    async def run_operation(self):
        operations = self._overlap_updates, self._cancel_write, self._count_descriptors
        await self.rng.choices(operations, (2, 2, 1))[0]()

    async def _overlap_updates(self):
        client, source, deletions = self._client, next(self._sources), []

        async def update_source(registration):
            await asyncio.sleep(self.rng.choice((0, self.rng.expovariate(20))))
            if await client.send_write(registration):
                deletion = client.create_source_deletion(
                    _PUBLISHER, source, registration.writes[0].key
                )
                deletions.append(deletion)
                await client.send_source_deletion(deletion, self.rng.choice(_TIMEOUTS))

        registrations = [self._create_registration(source) for _ in range(self.rng.randint(2, 3))]
        await asyncio.gather(*map(update_source, registrations))
        if not deletions:
            return
        keys = [registration.writes[0].key for registration in registrations]
        if await asyncio.gather(*map(client.get_descriptor, keys)) == [False] * len(keys):
            own_writes = [write for deletion in deletions for write in deletion.writes.values()]
            writes = [write for key in keys for write in client.history.get_writes(key)]
            # Other operations may have deleted a key too.
            if all(write.payload is not None or write in own_writes for write in writes):
                raise ViolationError(f"overlapping updates left {source} no descriptor")
        await asyncio.gather(*(client.send_write(client.create_update(key)) for key in keys))
        await client.send_source_deletion(self.rng.choice(deletions))
        await asyncio.gather(*map(client.get_descriptor, keys))

    async def _cancel_write(self):
        client, request = self._client, self._create_registration(next(self._sources))
        key = request.writes[0].key
        if self.rng.random() < 0.5:
            await client.send_write(request)
            request = client.create_deletion([key], _PUBLISHER)
        if self.rng.random() < 0.7:
            await client.send_write(request, self.rng.choice(_TIMEOUTS[:2]))
        is_prevented = await client.cancel_write(request, _PUBLISHER)
        await client.send_write(client.create_update(key))
        if await client.send_write(request) and is_prevented:
            raise ViolationError(f"write {request.id[-4:].hex()} succeeded after its cancellation")
        await client.get_descriptor(key)

    async def _count_descriptors(self):
        await self._client.count_descriptors(self.rng.choice((None, _PUBLISHER)))

    def _create_registration(self, source):
        return self._client.create_registration(_PUBLISHER, [self._vectors.draw_vector()], [source])
