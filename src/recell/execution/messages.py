"""What a client submits to the task queues, and the outcomes that it receives."""

from collections.abc import Sequence

import msgspec

from recell.formats.arguments import Argument
from recell.formats.content import NO_CONTENT, Content
from recell.formats.digest import Digest
from recell.formats.entry import Entry, Key
from recell.formats.resources import Resources
from recell.formats.trace import Observation, UpdatedFile, View
from recell.formats.volatility import VolatileReason

# Shorter tasks share one Usage, so each costs only a reading of the clock.
MIN_MEASURED_DURATION = 0.01


class TaskGroup(msgspec.Struct, frozen=True, omit_defaults=True):
    """Everything that the calls of one `map` or `submit` share. It is held in memory only.

    `function` is the stored payload of a FunctionSnapshot. `environment` maps each distribution that
    it needs to a version, and `preload_modules` are imported once, before task processes are forked.
    `retries` counts the attempts after a failed one, and `timeout` limits each attempt, in seconds.
    If `cache` is false, every call executes and its outcome is Volatile.
    `call_keywords` are the names under which the last arguments of each call are passed.
    `worker_owner` is that of EncodedGroup. If it `is_unstaged`, its tasks change the real files.
    If it `needs_fresh_imports`, a task may set a variable for one, so each gets a process with no library.
    `library_settings` are those of the FunctionSnapshot. `library_edits` has a digest per edited package.
    `installed_distributions` are the client's, separated by spaces. A worker hides its others from the tasks.
    `private_function_part` completes or decrypts `function` (fingerprint/private_frames.py).
    `force_id` identifies the execution of a `%%recell force` cell, whose nested tasks must not be reused.
    `globals_digest` covers the function's whole globals. It is set if the identity omits an entry.
    """

    name: str
    function: Content
    view: View
    environment: dict[str, str] = {}
    preload_modules: list[str] = []
    shared_keywords: dict[str, Argument] = {}
    retries: int = 0
    timeout: float | None = None
    cache: bool = True
    call_keywords: list[str] = []
    worker_owner: str = ""
    is_unstaged: bool = False
    needs_fresh_imports: bool = False
    library_settings: bytes = b""
    private_function_part: bytes = b""
    library_edits: dict[str, bytes] = {}
    installed_distributions: str = ""
    force_id: bytes = b""
    resources: Resources | None = None
    globals_digest: bytes = b""


class CallSource(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """For display: the notebook or script `name`, one run of it, and the cell, or 0 outside a notebook."""

    name: str
    run_id: str
    cell_index: int = 0


class Usage(msgspec.Struct, array_like=True, gc=False):
    """What `task_count` consecutive attempts used. Only the last, of `last_duration` seconds, can be long.

    `end_time` is on the worker's `time.perf_counter`, and `peak_memory` in bytes.
    """

    end_time: float
    duration: float
    last_duration: float
    cpu_time: float
    peak_memory: int = 0
    task_count: int = 1
    failed_count: int = 0


class Ancestor(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """An attempt of the call `call_id` that has submitted a nested call, directly or indirectly.

    `charged_user` submitted the outermost call. Nested calls count against that user's share of the slots.
    """

    call_id: int
    attempt_id: bytes
    charged_user: str = ""


class Call(msgspec.Struct, array_like=True, omit_defaults=True, gc=False):
    """One call of a group's function: `function(*arguments, **group.shared_keywords)`.

    The call is answered from the index if `key` has an entry that is not DIGEST_ONLY and whose
    variant is not in `rejected_variants`. `QueueClient.submit` sets `id`, which no other call has.

    `affinity` is a hash that identifies some input data, and its size in bytes. Calls with one hash prefer
    the same worker, whose page cache then has the data.
    A call that `is_resubmitted` may have another attempt. It runs on one of the `avoided_workers`, which are
    node ids, only if no other worker becomes free. `excluded_workers` are those of them that are known to
    lack one of its inputs. They get it only if no other worker can run it at all.
    A `label` is shown instead of the arguments.
    """

    key: Key
    arguments: Sequence[Argument]
    rejected_variants: Sequence[bytes] = ()
    id: int = 0
    affinity: tuple[int, int] | None = None
    ancestors: Sequence[Ancestor] = ()
    is_resubmitted: bool = False
    avoided_workers: Sequence[str] = ()
    excluded_workers: Sequence[str] = ()
    label: str = ""


class Saved(msgspec.Struct, array_like=True, omit_defaults=True, gc=False):
    """The committed entry list of call `index`. The receiver validates it against its own view.

    `executed` is true for the one call that caused the execution. If it `is_merged`, that call has
    been withdrawn, and the execution may have begun before this one. If the result has inputs, `worker` is
    the node id of that execution.
    """

    index: int
    entries: list[Entry]
    executed: bool = False
    is_merged: bool = False
    worker: str = ""


class Origin(msgspec.Struct, array_like=True, frozen=True):
    """The `worker` of an outcome that is not saved, and the files and listings that it found absent there.

    A listing with entries is among them, because it may lack others. So is the location of each file that
    it opened for an update (files/presence.py), because that may not be the file of other machines.
    Their subjects are absolute. If it `is_repeatable`, the attempt changed no real file and used no network.
    """

    worker: str = ""
    absent_inputs: tuple[Observation, ...] = ()
    is_repeatable: bool = False


class Volatile(msgspec.Struct, array_like=True, gc=False):
    """An execution that must not be reused. The contents of `entry` are stored, but it is not indexed.

    Under an import, `searches` are the observations that may have missed an assumed input.
    `read_files` are for provenance, because `entry` has only the preconditions of its effects.
    """

    index: int
    entry: Entry
    reasons: list[VolatileReason]
    has_modified_in_place: bool = False
    updated_files: list[UpdatedFile] = []
    searches: list[Observation] = []
    origin: Origin = Origin()
    read_files: list[Observation] = []


class Failure(msgspec.Struct, frozen=True, omit_defaults=True):
    """Why a call has no result.

    `exception` is the serialized exception. It is empty if the task raised none (a crash, no matching
    worker) or if it cannot be serialized. `message` is always set, and names the task in the first case.
    `may_have_external_effect` says that the task opened a connection or was volatile.
    Under an import, `searches` has what the task and its failed nested tasks looked for.
    `system_error` names the kind of failure if the machine may have caused it, and the attempt may repeat.
    `read_paths` are some of the files that the task read.
    The last four fields ask the client to submit the call again: to a worker under the user's own account
    if it `needs_own_account`, with `View.staging_directory` set to `staging_directory`, without staging
    if it `needs_real_files`, and with `retry_memory` bytes reserved.
    """

    message: str
    exception: Content = NO_CONTENT
    traceback: str = ""
    argument_reprs: list[str] = []
    stdout: str = ""
    stderr: str = ""
    has_modified_in_place: bool = False
    may_have_external_effect: bool = False
    task_tree: Content = NO_CONTENT  # Of the nested tasks that had finished.
    searches: tuple[Observation, ...] = ()
    origin: Origin = Origin()
    system_error: str = ""
    read_paths: tuple[str, ...] = ()
    needs_own_account: bool = False
    staging_directory: str = ""
    needs_real_files: bool = False
    retry_memory: int = 0
    found_files: tuple[Observation, ...] = ()  # A probe of each file that the task found, for an export.


class Failed(msgspec.Struct, array_like=True):
    """Call `index` failed on its last attempt. Failures are never saved."""

    index: int
    failure: Failure


class InputMissing(msgspec.Struct, array_like=True, gc=False):
    """Call `index` needs contents, named by root digest, that the store does not hold."""

    index: int
    digests: list[Digest]


class Outcomes(msgspec.Struct, omit_defaults=True):
    """A batch of final outcomes. Each call of a submission is in exactly one batch."""

    saved: list[Saved] = []
    volatile: list[Volatile] = []
    failed: list[Failed] = []
    input_missing: list[InputMissing] = []
