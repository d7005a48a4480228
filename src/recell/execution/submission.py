"""The client's record of one group's calls on their way through the task queues."""

from collections import OrderedDict, deque
from collections.abc import Callable, Iterator, Sequence

import msgspec

from recell.execution.attachments import list_small_inputs
from recell.execution.messages import Call, CallSource, Outcomes, TaskGroup
from recell.execution.protocol import (
    FUNCTION_ID_SIZE,
    MAX_LEASE_INPUT_SIZE,
    MIN_CACHED_SIZE,
    EncodedGroup,
    GroupId,
)
from recell.formats.arguments import Composite, list_stored_contents
from recell.formats.content import Content, get_size
from recell.formats.digest import hash_parts
from recell.formats.errors import RecellError
from recell.rpc.connection import Connection
from recell.tracing.environment.job_variables import (
    REQUEST_VARIABLE,
    get_job_cluster_id,
    get_required_prologue,
)

GROUP_ID_SIZE = 16
# A store node's cost per message is negligible from this many calls or keys.
CALLS_PER_MESSAGE = 1024
MIN_ROUND_SIZE = 4096
MAX_ROUND_SIZE = 32_768
WINDOW_GROWTH = 8
MAX_WINDOW_SIZE = 28_672
# A call carries the name of each result in its RefLists. A group's unclaimed calls have about this many.
MAX_UNCLAIMED_INPUT_COUNT = 500_000
# A group carries those of its keywords. A client's large groups with unclaimed calls have this size.
MAX_UNCLAIMED_GROUP_SIZE = 32 << 20
MIN_LARGE_GROUP_SIZE = 32 << 10
MIN_PROXIED_NODE_COUNT = 4
# With fewer calls per store node, a proxy saves no messages.
MIN_PROXIED_CALLS_PER_NODE = 4
# A larger map is divided among several proxies, by holder so that the number of leases stays the same.
CALLS_PER_PROXY = 2048
# Proxied tasks are short, so a second wave would add the latency of a commit.
PROXIED_WINDOW_SIZE_PER_NODE = 4096
# A task with larger inputs is too long for a proxy. With less, even leases of one task gain by its commits.
MAX_PROXIED_INPUT_SIZE = MAX_LEASE_INPUT_SIZE
# Finding the holders of this many large inputs costs a proxy as much as a call with one.
LARGE_INPUTS_PER_CALL = 8
_SAMPLE_COUNT = 8


def compute_round_size(node_count: int) -> int:
    """Return how many calls a client looks up, or submits, in one message to each store node."""
    return min(max(MIN_ROUND_SIZE, node_count * CALLS_PER_MESSAGE), MAX_ROUND_SIZE)


def needs_proxy(calls: Sequence[Call], node_count: int) -> bool:
    """Return whether a sample shows that `calls` would be divided among holders, or request many blobs."""
    sample = _select_sample(calls)
    weight = _weigh_small_inputs(sample)
    if node_count < MIN_PROXIED_NODE_COUNT or len(calls) * weight < node_count * MIN_PROXIED_CALLS_PER_NODE:
        return False
    input_sets = set()
    for call in sample:
        contents = _list_large_inputs(call)
        if not call.affinity and 0 < sum(map(get_size, contents)) <= MAX_PROXIED_INPUT_SIZE:
            input_sets.add(frozenset(contents))
    return weight > 1 or 2 * len(input_sets) >= len(sample)


def estimate_call_weight(calls: Sequence[Call]) -> int:
    """Return a proxy's work for one of `calls`, as a multiple of that for a call with one input."""
    sample = _select_sample(calls)
    large_count = sum(len(_list_large_inputs(call)) for call in sample)
    return max(_weigh_small_inputs(sample), large_count // (LARGE_INPUTS_PER_CALL * len(sample)))


def _list_large_inputs(call: Call) -> list[Content]:
    return [item for item in list_stored_contents(call.arguments) if get_size(item) >= MIN_CACHED_SIZE]


def _weigh_small_inputs(sample: Sequence[Call]) -> int:
    """Two small inputs equal a call without any."""
    return max(len(list_small_inputs(sample)) // (2 * len(sample)), 1)


def _estimate_input_count(calls: Sequence[Call]) -> int:
    """Return the mean number of results in the Composite arguments of a sample of `calls`, at least 1."""
    sample = _select_sample(calls)
    counts = [len(item.inputs) for call in sample for item in call.arguments if isinstance(item, Composite)]
    return max(sum(counts) // len(sample), 1)


def _select_sample(calls: Sequence[Call]) -> Sequence[Call]:
    return calls[:: -(-len(calls) // _SAMPLE_COUNT)]


class RoutedBatch(msgspec.Struct, eq=False):
    """The unanswered calls, by index, that go to the queue at `address`. `connection` is set once sent."""

    id: int
    submission: "Submission"
    address: str
    indexes: set[int]
    is_proxied: bool = False
    connection: Connection | None = None
    running_count: int = 0
    accepted_time: float = float("inf")


class Submission(msgspec.Struct, eq=False):
    """The handle that `QueueClient.submit` returns. `pending_count` calls have no outcome yet.

    Calls before `next_index` have entered the window. `failure_time` and `blockage_time` are when the
    present outage, and the present lack of a suitable worker, began.
    The calls at `unrouted_indexes` are waiting to be submitted again.
    """

    group: EncodedGroup
    calls: Sequence[Call]
    on_outcomes: Callable[[Outcomes], object]
    on_error: Callable[[RecellError], object]
    on_notice: Callable[[str], object] | None
    on_cancel: "Callable[[Submission], None]"
    pending_count: int
    source: CallSource | None = None
    next_index: int = 0
    batches: dict[int, RoutedBatch] = {}
    failure_time: float | None = None
    blockage_time: float | None = None
    notices: set[str] = set()
    unrouted_indexes: set[int] = set()

    @property
    def running_count(self) -> int:
        """The number of calls that a worker has claimed. Any thread may read it."""
        return sum(batch.running_count for batch in list(self.batches.values()))

    def notify_once(self, notice: str) -> None:
        if self.on_notice and notice not in self.notices:
            self.notices.add(notice)
            self.on_notice(notice)

    def cancel(self) -> None:
        """Deliver nothing more, and stop the tasks for which no other call waits."""
        self.on_cancel(self)


class Window:
    """Limits how many of one group's calls the queues hold, which is `call_count`. One refill may exceed it.

    It grows by WINDOW_GROWTH per started call, so calls that would wait for minutes stay in the client.
    So do the calls beyond MAX_UNCLAIMED_INPUT_COUNT.
    `proxied_weight` is that of the calls that went to proxies.
    """

    def __init__(self, node_count: int) -> None:
        self.may_use_proxy = True
        self.proxied_weight = 0
        self.backlog: deque[Submission] = deque()
        self.call_count = self.unclaimed_count = 0
        self._refill_size = compute_round_size(node_count)
        self._size = self._refill_size // 2
        self._proxied_size = node_count * PROXIED_WINDOW_SIZE_PER_NODE

    def admit_calls(self) -> Iterator[tuple[Submission, range]]:
        while self.backlog and self.call_count < self._get_size():
            submission = self.backlog[0]
            start, total_count = submission.next_index, len(submission.calls)
            if not submission.pending_count or start == total_count:
                self.backlog.popleft()
                continue
            input_count = _estimate_input_count(submission.calls[start : start + self._refill_size])
            free_count = max(MAX_UNCLAIMED_INPUT_COUNT // input_count, 1) - self.unclaimed_count
            if free_count <= 0:
                return
            submission.next_index = min(start + min(self._refill_size, free_count), total_count)
            self.call_count += submission.next_index - start
            self.unclaimed_count += submission.next_index - start
            yield submission, range(start, submission.next_index)

    def record_progress(self, started_count: int, finished_count: int) -> None:
        self._size = min(self._size + WINDOW_GROWTH * max(started_count, 0), MAX_WINDOW_SIZE)
        self.call_count -= finished_count
        self.unclaimed_count = min(max(self.unclaimed_count - started_count, 0), self.call_count)

    def _get_size(self) -> int:
        return max(self._size, self._proxied_size if self.may_use_proxy and self.proxied_weight else 0)


class GroupBudget:
    """Keeps large groups in the client, in order, while those before them wait for workers."""

    def __init__(self) -> None:
        self.waiting_sizes: OrderedDict[GroupId, int] = OrderedDict()
        self._admitted_sizes: dict[GroupId, int] = {}
        self._total_size = 0

    def add_group(self, group: EncodedGroup) -> None:
        if len(group.data) >= MIN_LARGE_GROUP_SIZE:
            self.waiting_sizes[group.id] = len(group.data)

    def release_group(self, group_id: GroupId) -> bool:
        """Record that the calls of `group_id` are claimed or blocked. Return whether that frees any bytes."""
        self._total_size -= (size := self._admitted_sizes.pop(group_id, 0))
        return size > 0

    def admit_groups(self) -> Iterator[GroupId]:
        while self.waiting_sizes and self._total_size < MAX_UNCLAIMED_GROUP_SIZE:
            group_id, size = self.waiting_sizes.popitem(last=False)
            self._admitted_sizes[group_id] = size
            self._total_size += size
            yield group_id


def encode_group(group: TaskGroup) -> EncodedGroup:
    data = msgspec.msgpack.encode(group)
    group_id = hash_parts(group.function)[:FUNCTION_ID_SIZE] + hash_parts(data)[:GROUP_ID_SIZE]
    return EncodedGroup(
        group_id,
        group.name,
        group.environment,
        group.retries,
        group.cache,
        data,
        group.worker_owner,
        group.timeout,
        bool(group.force_id),
        get_required_prologue(group.view),
        group.resources,
        get_job_cluster_id(group.view.environ.get(REQUEST_VARIABLE, "")),
    )
