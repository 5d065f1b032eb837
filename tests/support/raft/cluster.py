"""Replicated logs on the real transport, over a simulated network and simulated disks."""

import asyncio
import functools

from tests.support.simulation.disk import Drive, SimulatedDisk
from tests.support.simulation.host import Host
from tests.support.simulation.network import Fabric, SimulatedNetwork
from tests.support.simulation.runtime import SimulatedRuntime
from tests.support.simulation.scheduler import Scheduler
from tests.support.waiting import wait_until_async
from topicring.model.manifest import Manifest
from topicring.model.ring import Member, PeerInfo
from topicring.protocol.state_size import StateSize
from topicring.raft.core.timing import Timing
from topicring.raft.driver.log import ReplicatedLog
from topicring.raft.driver.router import LogRouter
from topicring.raft.driver.startup import create_founder, create_learner, load_replica
from topicring.runtime.tasks import Signal
from topicring.storage.disk import Identity
from topicring.storage.file_store import read_verified_blocks
from topicring.storage.files import Content, write_file
from topicring.transport.endpoint import Endpoint
from topicring.transport.frames import PROTOCOL_VERSION


class ListCapture:
    """A checkpoint has one file for each command."""

    def __init__(self, commands, files):
        self._commands = list(commands)
        self._files = files

    def persist(self, store):
        for command in self._commands:
            if command not in self._files:
                self._files[command] = write_file(store, [command])
        return Content([], [self._files[command] for command in self._commands])

    def export_chunks(self):
        return iter(self._commands)


class ListMachine:
    """Its state is the list of applied commands. A command's result is the list's length."""

    def __init__(self):
        self.commands = []
        self.tracked = []
        self._files = {}  # By command.

    def track_entries(self, entries):
        self.discard_entries(entries[0].index)
        self.tracked += entries

    def discard_entries(self, first_index):
        self.tracked = [entry for entry in self.tracked if entry.index < first_index]

    def apply_entries(self, entries):
        return list(map(self.apply_entry, entries))

    def apply_entry(self, entry):
        assert self.tracked.pop(0) == entry
        if entry.command:
            self.commands.append(entry.command)
        return len(self.commands)

    def estimate_size(self):
        byte_count = sum(map(len, self.commands))
        return StateSize(byte_count, byte_count)

    def list_files(self):
        return [self._files[command] for command in self.commands if command in self._files]

    def capture_state(self, state=None):
        return ListCapture(self.commands if state is None else state, self._files)

    def open_state(self, content, store):
        commands = [b"".join(read_verified_blocks(file)) for file in content.files]
        self._files |= zip(commands, content.files, strict=True)
        return [*content.chunks, *commands]

    def install_state(self, state):
        self.commands, self.tracked = state, []


class Server:
    def __init__(self, fabric, member_id, host):
        self.id = member_id
        self.host = host
        self.drive = Drive(host)
        self.identity = Identity(1, 1, member_id)
        self.port = 7000
        self.failures = []
        self._fabric = fabric

    @property
    def peer(self):
        name, host = f"p{self.id}", self.host
        address = f"{name}.invalid:{self.port}"
        return PeerInfo(
            name, address, host.name, "local", host.institution, PROTOCOL_VERSION, host.boot_id
        )

    async def start(self, open_replica=None):
        self.process = self.host.start_process(self.peer.name)
        await self.process.run(self._open_log(open_replica))

    async def restart(self):
        self.process.kill()
        await self.start()

    def propose(self, command, is_routine=False):
        async def submit_command():
            return await self.log.submit_command(command, is_routine)

        return self.process.run(submit_command())

    def confirm_read(self):
        return self.process.run(self.log.confirm_read())

    def poll_voters(self):
        async def wait_for_poll():
            await self.log.poll_voters()

        return self.process.run(wait_for_poll())

    async def _open_log(self, open_replica):
        runtime = SimulatedRuntime(self.process)
        disk = self.disk = SimulatedDisk(self.drive, self.process)
        network = SimulatedNetwork(
            self._fabric, self.process, self.peer.address, self.peer.institution
        )
        self.endpoint = Endpoint(runtime, network, self.peer, Manifest(exchange_id="test"))
        router = LogRouter(self.endpoint)
        await self.endpoint.start()
        self.machine, self.log = ListMachine(), None
        if stored := await (
            open_replica(disk) if open_replica else load_replica(disk, runtime.rng)
        ):
            self.log = ReplicatedLog(
                runtime,
                router,
                disk,
                stored,
                self.machine,
                Timing(),
                Signal(),
                self.failures.append,
            )
            await self.log.start()


class Cluster:
    """`cluster[id]` is a member's server. Member 1 leads at first."""

    def __init__(self, scheduler):
        self.scheduler = scheduler
        self.fabric = Fabric(scheduler)
        self.servers = []

    def __getitem__(self, member_id):
        return self.servers[member_id - 1]

    @property
    def running(self):
        return [server for server in self.servers if server.process.is_alive and server.log]

    async def found_group(self, voter_count=5, is_single_host=False):
        host = Host(self.scheduler, "shared") if is_single_host else None
        servers = [self._add_server(host) for _ in range(voter_count)]
        members = [Member(server.id, server.peer, True) for server in servers]
        for server in servers:
            await server.start(
                functools.partial(
                    create_founder, identity=server.identity, members=members, chunks=[b"first"]
                )
            )
        await self.wait_until_converged()

    async def add_learners(self, count):
        leader = await self.wait_for_leader()
        servers = [self._add_server() for _ in range(count)]
        learners = tuple(Member(server.id, server.peer, False) for server in servers)
        members = leader.log.configuration.members + learners
        await leader.process.run(leader.log.change_members(members))
        create = functools.partial(create_learner, configuration=leader.log.configuration)
        await asyncio.gather(
            *(
                server.start(functools.partial(create, identity=server.identity))
                for server in servers
            )
        )
        return servers

    async def wait_until(self, condition, timeout=20.0):
        return await wait_until_async(condition, timeout, 0.005)

    async def wait_for_leader(self):
        return await self.wait_until(
            lambda: next((s for s in self.running if s.log.is_leader), None)
        )

    async def wait_until_converged(self, timeout=20.0):
        leader = await self.wait_for_leader()

        def is_current(server):
            return server.log.is_current() and server.log.applied_index == leader.log.last_index

        await self.wait_until(lambda: all(map(is_current, self.running)), timeout)
        assert all(server.machine.commands == leader.machine.commands for server in self.running)

    def _add_server(self, host=None):
        member_id = len(self.servers) + 1
        host = host or Host(self.scheduler, f"host{member_id}", institution=str(member_id))
        self.servers.append(Server(self.fabric, member_id, host))
        return self.servers[-1]


def run_in_simulation(test):
    """Turn `async def test(cluster)` into a plain test that runs in virtual time."""

    def run_test():
        cluster = Cluster(Scheduler(seed=0))
        cluster.scheduler.run(test(cluster))
        assert not [failure for server in cluster.servers for failure in server.failures]

    return run_test
