"""Runs the tasks of one lease."""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncIterator, Callable, Iterable

import msgspec

from recell.execution.child import channel
from recell.execution.child.output import MAX_OUTPUT_SIZE
from recell.execution.messages import Call
from recell.execution.protocol import (
    LEASE_DURATION,
    MAX_LEASE_DURATION,
    MAX_LEASE_INPUT_SIZE,
    MIN_CACHED_SIZE,
    Attempt,
    GroupId,
    Lease,
    MissingInput,
    TaskId,
)
from recell.execution.worker.activity import Activity
from recell.execution.worker.arbiter import AttemptArbiter
from recell.execution.worker.claims import Claims
from recell.execution.worker.fork_client import ForkClient
from recell.execution.worker.groups import GroupCache, KnownGroup
from recell.execution.worker.input_cache import ContentPart, Input
from recell.execution.worker.lease_usage import LeaseUsage
from recell.execution.worker.live_output import LiveOutput, StreamTail
from recell.execution.worker.process_pool import ProcessPool
from recell.execution.worker.process_tree import count_oom_kills
from recell.execution.worker.reporter import Report, Reporter, convert_error
from recell.execution.worker.slots import Slots
from recell.execution.worker.store_access import LeaseFiles, StoreAccess
from recell.execution.worker.task_process import TaskProcess
from recell.execution.worker.transient_values import list_transient_digests
from recell.execution.worker.writers import Writers
from recell.formats.arguments import list_stored_contents
from recell.formats.blob import decode_blob
from recell.formats.content import Content, get_digest, get_size
from recell.formats.errors import ContentMissingError, CorruptDataError
from recell.formats.merkle import build_tree, read_single_blob
from recell.formats.task_tree import encode_task_tree
from recell.rpc.connection import Connection
from recell.tracing.outputs.update_gate import UpdatedFile, UpdateRequest

# A lease that is late by both of these reports its finished tasks and releases the unstarted ones.
OVERRUN_DURATION = 2 * LEASE_DURATION
OVERRUN_FRACTION = 0.25
LIMIT_CHECK_INTERVAL = 0.16
# The time that a parent's retry may take to get a slot and a process.
RETRY_START_TIMEOUT = 10.0
# A task waits this many seconds for the resources to start its process, and tries at this interval.
PROCESS_START_TIMEOUT = 20.0
PROCESS_START_INTERVAL = 0.25
MIN_TASK_COST = 1e-6
# A lease is late beyond this multiple of its queue's estimate, which a sick worker's quick failures lower.
MAX_COST_RATIO = 4
# A queue sizes leases by the mean of their inputs, which a lease may far exceed.
MAX_LEASE_DOWNLOAD_SIZE = 2 * MAX_LEASE_INPUT_SIZE
INPUTS_PER_STEP = 16_384
# The sizes of transient inputs are unknown until they are fetched.
MAX_PREFETCHED_CALL_COUNT = 4
# Results stay in memory until their lease ends. Leases become shorter when one exceeds this size.
MAX_LEASE_RESULT_SIZE = 4 * 1024 * 1024


class WorkerResources(msgspec.Struct):
    """What the leases of one worker share. `memory_limit` is in bytes for all their processes together."""

    store: StoreAccess
    claims: Claims
    arbiter: AttemptArbiter
    writers: Writers
    groups: GroupCache
    slots: Slots
    processes: ProcessPool
    reporter: Reporter
    memory_limit: int | None
    cancel_nested_calls: Callable[[bytes], None]
    require_regular_slots: Callable[[GroupId], None]
    slot_memory: int
    live_output: LiveOutput
    oom_kill_count: int = msgspec.field(default_factory=count_oom_kills)
    """Those of the kernel that preceded the worker, or have been attributed to a task."""
    shared_inputs: list[Input | ContentPart] = []
    """Those of the latest lease. They stay for the next one, even if they exceed the cache."""


class LeaseRun:
    """Every task leaves `lease` exactly once: reported as an attempt, or released.

    A StallWatch sets `stall` while the machine holds up the running task.
    """

    _group: KnownGroup

    def __init__(self, lease: Lease, resources: WorkerResources) -> None:
        self._lease = lease
        self._resources = resources
        self._report = Report(lease.group_id, resources.store.client.gc_epoch)
        self._files = LeaseFiles(self._report.uploads)
        self._usage = LeaseUsage(resources.claims.table.records)
        self.stall: Activity | None = None
        self._process: TaskProcess | None = None
        self._starting_process: TaskProcess | None = None
        self._kill_reason = self._memory_kill_reason = ""
        self._used_memory = self._input_size = 0
        self._parts: list[ContentPart] = []
        self._devices: str | None = None
        self._finished_count = 0
        self._expected_duration = 0.0
        self._has_large_download = self._is_cancelled = self.is_blocked = False
        self._fork_clients: list[ForkClient] = []
        self._report_tasks: list[asyncio.Task[None]] = []
        self._loop = asyncio.get_running_loop()

    @property
    def lease(self) -> Lease:
        return self._lease

    @property
    def has_nested_tasks(self) -> bool:
        return bool(self._process and self._process.parent_attempt_id)

    @property
    def reserved_memory(self) -> int:
        return self._lease.resources.memory if self._lease.resources else 0

    async def run_tasks(self, queue: Connection) -> None:
        lease, resources = self._lease, self._resources
        try:
            self._group = group = await resources.groups.get_group(lease, queue)
            self._report.group = group.definition
            for task_id in await resources.arbiter.select_contended(lease.task_ids):
                resources.arbiter.follow_other_attempt(task_id)
            if not lease.calls:
                return
            start_time = self._loop.time()
            inputs = await self._fetch_inputs()
            transient_size = await self._prefetch_transients() if group.reads_transients else 0
            contents = {content: self._files.describe_input(item) for content, item in inputs.items()}
            shared_inputs = list(map(inputs.get, self._list_shared_contents()))
            resources.shared_inputs = [*shared_inputs, *(self._parts if None in shared_inputs else ())]
            expected_duration = group.task_cost and group.task_cost * len(lease.calls)
            if expected_duration is None and self._has_large_download:
                # This allows a prefetch. Idle workers have taken their share during the download.
                expected_duration = 0.0
            max_duration = min(MAX_COST_RATIO * lease.task_cost * len(lease.calls), MAX_LEASE_DURATION)
            self._expected_duration = min(expected_duration or 0.0, max_duration)
            input_size = self._input_size + transient_size
            fetch_duration = self._loop.time() - start_time if input_size else 0.0
            if await resources.slots.acquire_slot(self, expected_duration, input_size, fetch_duration):
                self._devices = resources.slots.assign_devices(self)
                await self._run_batches(contents)
        except ContentMissingError as error:
            self._report_missing_inputs(set(error.digests))
        except Exception as error:
            self._add_attempts(convert_error(lease.task_ids, error))
        finally:
            resources.claims.release_claims(self._take_tasks(len(lease.calls)))
            resources.slots.remove_lease(self)
            self._parts = []
            self._send_report()
            reports = asyncio.gather(*self._report_tasks, return_exceptions=True)
            reports.add_done_callback(lambda _: self._release_fork_servers())

    def revoke_tasks(self, task_ids: set[TaskId]) -> None:
        """Give up `task_ids`, killing the task process if it is running one of them."""
        if task_ids.isdisjoint(self._lease.task_ids):
            return
        if process := self._process:
            self._release_unstarted(process)
            self._collect_records(process)
            if task_ids.isdisjoint(self._lease.task_ids):
                return
            self._kill_process(process)
        self._resources.claims.release_claims(task_ids.intersection(self._lease.task_ids))
        self._lease.remove_tasks(task_ids)

    def evict_if_extra(self) -> bool:
        """Return whether this gave up an extra slot. A task that has had an effect cannot be repeated."""
        resources = self._resources
        if self not in resources.slots.extra_leases:
            return False
        if not ((task_id := self._find_running_task()) and resources.claims.table.is_repeatable(task_id)):
            return False
        resources.require_regular_slots(self._lease.group_id)
        self.revoke_tasks(set(self._lease.task_ids))
        return True

    def kill_for_memory(self, used_memory: int, memory_limit: int) -> None:
        """Fail the running task, unless another has started since `used_memory` was measured."""
        if (process := self._process) and not self._memory_kill_reason:
            self._release_unstarted(process)
            if not self._collect_records(process) and self._lease.calls:
                self._used_memory = used_memory
                self._memory_kill_reason = f"exceeded the worker's memory limit of {memory_limit >> 20} MiB"
                self._kill_process(process)

    def get_process_id(self) -> int | None:
        return self._process.get_process_id() if self._process else None

    def find_running_process(self) -> tuple[TaskId | None, int] | None:
        """Return the running task and the id of its process, or of the fork server that is to start that."""
        if self._process:
            return self._find_running_task(), self._process.get_process_id()
        if self._starting_process:
            return self._find_running_task(), self._starting_process.fork_client.process.pid
        return None

    def read_running_output(self, max_size: int) -> tuple[Call, list[StreamTail]] | None:
        """Return the running call, and no output if another may have started during the read."""
        if not ((process := self._process) and self._find_running_task()):
            return None
        call, tails = self._lease.calls[0], process.read_output_tails(max_size)
        return call, [StreamTail(b"", 0)] * len(tails) if self._collect_records(process) else tails

    def release_waiting_tasks(self) -> None:
        """Release the tasks behind the stalled one. End a process that has stalled without a task."""
        if len(self._lease.calls) > 1 and self._process is None:
            self._release_last(len(self._lease.calls) - 1)
        elif not self._lease.calls and (process := self._process or self._starting_process):
            self._kill_process(process)

    def kill_task(self, task_id: TaskId, reason: str) -> None:
        """If `task_id` is running, fail it with `reason`, a predicate in the past tense."""
        if (process := self._process) and self._find_running_task() == task_id:
            self._release_unstarted(process)
            self._kill_reason = reason
            self._kill_process(process)

    def cancel_tasks(self, task_ids: set[TaskId]) -> None:
        """Revoke `task_ids`, and cancel the nested calls of the one that is running."""
        if not task_ids.isdisjoint(self._lease.task_ids):
            self._is_cancelled |= self._find_running_task() in task_ids
        self.revoke_tasks(task_ids)

    def preempt_tasks(self) -> None:
        """End a long lease after its present task."""
        if self._expected_duration <= LEASE_DURATION + OVERRUN_DURATION:
            return
        if self._process:
            self._release_unstarted(self._process)
        elif len(self._lease.calls) > 1:
            self._release_last(len(self._lease.calls) - 1)

    def report_blocked(self) -> None:
        """Tell the queue, which charges nothing while the task waits for nested tasks."""
        if task_id := self._find_running_task():
            self._resources.claims.report_blocked(task_id, self.is_blocked)

    def set_blocked(self, is_blocked: bool) -> None:
        self.is_blocked = is_blocked
        self.report_blocked()
        if is_blocked:
            self._resources.slots.block_lease(self, self._lease.depth)
        else:
            self._resources.slots.resume_lease(self)

    def expect_nested_tasks(self) -> None:
        self._resources.slots.add_parent(self, self._lease.depth)

    async def serve_request(self, request: channel.StoreRequest) -> channel.StoreResponse:
        self._group.reads_transients |= isinstance(request, channel.GetTransients)
        if not isinstance(request, channel.AcquireLock):
            return await self._resources.store.serve_request(request, self._files)
        task_id = self._find_running_task()
        if (
            task_id
            and not self._evict_before_effect()
            and await self._resources.arbiter.acquire_lock(task_id)
        ):
            return channel.StoreResponse(msgspec.msgpack.encode(None))
        return channel.StoreResponse(b"", "the worker has revoked this attempt")

    async def authorize_update(self, request: UpdateRequest, file: UpdatedFile | None) -> bool:
        if self._evict_before_effect():
            return False
        task_id = self._find_running_task()
        if task_id and request is UpdateRequest.CONNECTION:
            return await self._resources.arbiter.authorize_effect(task_id)
        if task_id and request is UpdateRequest.REPEATED_APPEND:
            return await self._resources.writers.authorize_append(task_id)
        if task_id and self._process and request in (UpdateRequest.CHANGE, UpdateRequest.IRREVERSIBLE_CHANGE):
            directory = self._group.definition.view.directory
            self._resources.writers.add_writer(task_id, directory, self._process.get_process_id())
        return not task_id or await self._resources.arbiter.authorize_update(task_id, request, file)

    def _evict_before_effect(self) -> bool:
        """A memory limit is all promised to the regular slots, so an extra task must remain evictable."""
        return bool(self._resources.memory_limit) and self.evict_if_extra()

    def _kill_process(self, process: TaskProcess) -> None:
        process.kill(is_blocked=self.stall is Activity.BLOCKED)
        if self.stall is Activity.BLOCKED:
            self._resources.processes.close_idle_processes(process.fork_client)

    def _find_running_task(self) -> TaskId | None:
        if self._process:
            self._collect_records(self._process)
        return next(iter(self._lease.task_ids), None)

    async def _fetch_inputs(self) -> dict[Content, Input]:
        """Fetch what the tasks need, after releasing those whose inputs exceed MAX_LEASE_DOWNLOAD_SIZE."""
        inputs, shared_contents = self._resources.store.inputs, dict.fromkeys(self._list_shared_contents())
        while True:
            call_count = len(self._lease.calls)
            contents: dict[Content, None] = {}
            self._input_size = download_size = 0
            self._has_large_download = False
            async for batch in iterate_stored_contents(self._lease.calls):
                new_contents = dict.fromkeys(itertools.filterfalse(contents.__contains__, batch))
                contents |= new_contents
                own_contents = itertools.filterfalse(shared_contents.__contains__, new_contents)
                self._input_size += sum(map(get_size, own_contents))
                absent_sizes = list(map(get_size, itertools.filterfalse(inputs.is_cached, new_contents)))
                download_size += sum(absent_sizes)
                self._has_large_download |= max(absent_sizes, default=0) >= MIN_CACHED_SIZE
            if len(self._lease.calls) <= 1 or download_size <= MAX_LEASE_DOWNLOAD_SIZE:
                break
            if len(self._lease.calls) == call_count:
                self._release_last(call_count // 2)
        if self._has_large_download:
            self._resources.processes.preload_group(self._group.id, self._group.definition)
        attached = load_attached_inputs(self._lease, contents)
        remaining = itertools.filterfalse({**shared_contents, **attached}.__contains__, contents)
        fetched, self._parts = await inputs.get_lease_inputs(itertools.chain(shared_contents, remaining))
        return attached | fetched

    async def _prefetch_transients(self) -> int:
        """Fetch the first tasks' transient inputs while another lease has the slot. Return their size."""
        calls = self._lease.calls[:MAX_PREFETCHED_CALL_COUNT]
        digests = {digest: None for call in calls for digest in list_transient_digests(call.arguments)}
        return await self._resources.store.prefetch_transients(list(digests), self._files)

    async def _run_batches(self, contents: dict[Content, channel.LocalContent]) -> None:
        """Use as many processes as necessary: one that is not reusable stops before the end of its batch."""
        group, processes = self._group, self._resources.processes
        time_limit = max(self._expected_duration, LEASE_DURATION)
        time_limit += max(OVERRUN_DURATION, OVERRUN_FRACTION * time_limit)
        start_time, start_deadline = None, self._loop.time() + PROCESS_START_TIMEOUT
        while self._lease.calls and (start_time is None or self._loop.time() < start_time + time_limit):
            try:
                process = processes.acquire_process(group.id, group.definition, self._devices)
            except (BlockingIOError, RuntimeError) as error:  # From a new fork server, or its thread.
                if not (
                    channel.is_resource_shortage(error) and await self._wait_for_resources(start_deadline)
                ):
                    raise
                continue
            process.fork_client.use_count += 1
            self._fork_clients.append(process.fork_client)
            try:
                self._starting_process = process
                await process.idle
                self._starting_process = None
                if process.has_lacked_resources() and await self._wait_for_resources(start_deadline):
                    continue
                start_time = start_time or self._loop.time()
                await self._run_batch(process, contents, start_time + time_limit)
            finally:
                self._process = self._starting_process = None
                processes.release_process(process)
        if self._finished_count and start_time:
            duration = self._loop.time() - start_time - process.setup_duration
            self._report.task_cost = max(duration / self._finished_count, MIN_TASK_COST)
            self._resources.groups.record_cost(group, self._report.task_cost)

    async def _wait_for_resources(self, deadline: float) -> bool:
        """Return whether to try another process. Other workers may take the later tasks meanwhile."""
        if self._loop.time() >= deadline:
            return False
        self.release_waiting_tasks()
        await asyncio.sleep(PROCESS_START_INTERVAL)
        return True

    async def _run_batch(
        self, process: TaskProcess, contents: dict[Content, channel.LocalContent], overrun_time: float
    ) -> None:
        kill_reason = ""
        if not process.has_died:
            self._process = process
            calls, depth = self._lease.calls, self._lease.depth
            batch = channel.RunBatch(
                self._group.data,
                [call.arguments for call in calls],
                contents,
                [call.id for call in calls],
                [call.ancestors for call in calls] if depth else [],
                depth,
                self._lease.user,
                self._devices,
                self._lease.source,
                len(self._parts),
            )
            self._usage.start_batch()
            process.start_batch(self._group.id, batch, self)
            if self._parts:
                process.send_content_parts([part.message for part in self._parts])
            kill_reason = await self._supervise_batch(process, overrun_time) or self._kill_reason
            kill_reason, self._memory_kill_reason = kill_reason or self._memory_kill_reason, ""
            if process.parent_attempt_id and self._is_cancelled:
                self._resources.cancel_nested_calls(process.parent_attempt_id)
            process.revoke_unstarted()
            self._collect_records(process)
            if process.spool_offset > MAX_LEASE_RESULT_SIZE:
                self._resources.slots.shorten_leases()
        if process.has_died and self._lease.calls:
            failure = process.describe_death(
                self._lease.task_ids[0], self._group.definition.name, kill_reason
            )
            failure.used_memory = self._used_memory if kill_reason else self._detect_oom_kill(process)
            self._used_memory = 0
            self._usage.add_death(failure.task_id, failure.used_memory)
            if (live_output := self._resources.live_output).readers:
                tails = process.read_output_tails(MAX_OUTPUT_SIZE)
                live_output.add_outcome(self._lease, self._lease.calls[0], tails, failure.failure)
            if self._kill_reason:
                failure.crashed = True  # So it repeats if its call was only late after a failover.
            elif self.stall and kill_reason and self._resources.claims.table.is_repeatable(failure.task_id):
                failure.failure = msgspec.structs.replace(failure.failure, system_error="stall")
            if process.parent_attempt_id and kill_reason:
                can_retry = failure.can_retry and failure.task_id not in self._lease.last_retry_ids
                self._cancel_calls_of_killed_parent(process.parent_attempt_id, can_retry)
            if process.nested_tables:
                tree = build_tree(encode_task_tree(process.nested_tables))
                failure.failure = msgspec.structs.replace(failure.failure, task_tree=tree.content)
                await self._resources.store.contents.put_trees([tree])
            if failure.task_id in self._lease.task_ids:  # It may have been revoked during the upload.
                self._add_attempts([failure])

    def _detect_oom_kill(self, process: TaskProcess) -> int:
        """Return an estimate of the memory of `process` if the kernel killed it for that, or else 0."""
        resources = self._resources
        if not process.has_received_sigkill() or count_oom_kills() <= resources.oom_kill_count:
            return 0
        resources.oom_kill_count += 1
        return max(self.reserved_memory, resources.slot_memory // 2)

    def _cancel_calls_of_killed_parent(self, attempt_id: bytes, can_retry: bool) -> None:
        """Nested tasks run for as long as the retries could wait for them, and then free their slots.

        Those that a retry has joined are not cancelled.
        """
        definition, cancel_calls = self._group.definition, self._resources.cancel_nested_calls
        if not (can_retry and definition.retries):
            cancel_calls(attempt_id)
        elif definition.timeout:
            delay = RETRY_START_TIMEOUT + definition.timeout * definition.retries
            self._loop.call_later(delay, cancel_calls, attempt_id)

    async def _supervise_batch(self, process: TaskProcess, overrun_time: float) -> str:
        """Wait until `process` is idle. Return the limit that the running task exceeded, if any."""
        timeout = self._group.definition.timeout
        get_task_time = self._resources.slots.get_task_time
        task_start_time, finished_count = get_task_time(), self._finished_count
        while not (await asyncio.wait([process.idle], timeout=self._get_check_interval(overrun_time)))[0]:
            now = self._loop.time()
            self._collect_records(process)
            if self._finished_count > finished_count:
                task_start_time, finished_count = get_task_time(), self._finished_count
            reason = ""
            if timeout and get_task_time() - task_start_time > timeout:
                reason = f"exceeded its timeout of {timeout:g} s"
            if reason or now >= overrun_time:
                self._release_unstarted(process)
                has_advanced = self._collect_records(process)
                self._send_report()
                if reason and not has_advanced:
                    self._kill_process(process)
                    await process.idle
                    return reason
        return ""

    def _get_check_interval(self, overrun_time: float) -> float | None:
        """Return None if the last task is running, with no limit to enforce and nothing to report."""
        if self._group.definition.timeout:
            return LIMIT_CHECK_INTERVAL
        if self._report.records or self._report.attempts or len(self._lease.calls) > 1:
            return max(overrun_time - self._loop.time(), LIMIT_CHECK_INTERVAL)
        return None

    def _collect_records(self, process: TaskProcess) -> bool:
        records = process.read_records()
        self._resources.store.cache_results(records)
        self._usage.add_records(self._lease.task_ids, records)
        if self._resources.live_output.readers:
            self._resources.live_output.add_records(self._lease, records)
        self._report.records.update(zip(self._take_tasks(len(records)), records, strict=False))
        self._finished_count += len(records)
        return bool(records)

    def _report_missing_inputs(self, missing: set[bytes]) -> None:
        shared_contents = self._list_shared_contents()
        attempts: list[Attempt] = []
        for task_id, call in zip(self._lease.task_ids, self._lease.calls, strict=True):
            if digests := missing.intersection(
                map(get_digest, shared_contents + list_stored_contents(call.arguments))
            ):
                attempts.append(MissingInput(task_id, sorted(digests)))
        self._add_attempts(attempts)

    def _add_attempts(self, attempts: list[Attempt]) -> None:
        self._report.attempts += attempts
        self._lease.remove_tasks({attempt.task_id for attempt in attempts})

    def _send_report(self) -> None:
        report = self._report
        if report.records or report.attempts:
            self._usage.flush_tasks()
            self._report = Report(report.group_id, report.gc_epoch, report.group, report.uploads)
            report.mapped_files = list(self._files.mapped)
            report.is_proxied = self._lease.is_proxied
            self._report_tasks.append(self._resources.reporter.start_report(report))

    def _release_fork_servers(self) -> None:
        for fork_client in self._fork_clients:
            fork_client.use_count -= 1

    def _list_shared_contents(self) -> list[Content]:
        definition = self._group.definition
        return list_stored_contents([definition.function, *definition.shared_keywords.values()])

    def _release_unstarted(self, process: TaskProcess) -> None:
        if count := process.revoke_unstarted():
            self._release_last(count)

    def _release_last(self, count: int) -> None:
        self._resources.slots.shorten_leases()
        self._resources.claims.release_claims(self._lease.task_ids[-count:])
        del self._lease.task_ids[-count:], self._lease.calls[-count:]

    def _take_tasks(self, count: int) -> list[TaskId]:
        task_ids = self._lease.task_ids[:count]
        del self._lease.task_ids[:count], self._lease.calls[:count]
        return task_ids


async def iterate_stored_contents(calls: list[Call]) -> AsyncIterator[list[Content]]:
    """Yield the stored inputs of `calls` in batches, between which the event loop sends its heartbeats."""
    arguments: list[Content] = []
    for argument in [argument for call in calls for argument in call.arguments]:
        arguments += [argument] if isinstance(argument, bytes) else [argument.template, *argument.inputs]
    for start in range(0, len(arguments), INPUTS_PER_STEP):
        if start:
            await asyncio.sleep(0)
        yield list_stored_contents(arguments[start : start + INPUTS_PER_STEP])


def load_attached_inputs(lease: Lease, contents: Iterable[Content]) -> dict[Content, Input]:
    """Return those of `contents` for which `lease` carries an intact blob."""
    blobs = {blob.digest: blob for blob in lease.blobs if not blob.children}
    inputs: dict[Content, Input] = {}
    for content in contents if blobs else ():
        if blob := blobs.get(get_digest(content)):
            with contextlib.suppress(CorruptDataError):
                frames = read_single_blob(memoryview(decode_blob(blob).body))
                inputs[content] = channel.LocalContent([memoryview(frame) for frame in frames])
    return inputs
