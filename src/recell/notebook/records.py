"""What the store holds about a cell and a notebook. Decoding these records never runs code."""

import enum
from collections.abc import Iterable
from typing import Any, NamedTuple

import msgspec

from recell.formats.acceptance import EnvironmentAcceptance
from recell.formats.cell_links import split_links
from recell.formats.content import NO_CONTENT, Content, Payload
from recell.formats.digest import Digest, hash_parts
from recell.formats.records import encode_record
from recell.formats.trace import Observation
from recell.formats.volatility import StoredReason, VolatileKind, VolatileReason, decode_reason

EXCEPTION_REASON = VolatileReason(kind=VolatileKind.EXCEPTION)
RAISED_EXCEPTION = str(EXCEPTION_REASON)
# The setting of a state whose first cells were taken from a checkpoint unchecked (see continuation.py).
CONTINUED_CHECKPOINT = "the use of --from-cell"
# In characters. The catalog holds the remarks of every run.
MAX_REMARK_LENGTH = 300
# The setting that identifies what the IPython profile of a kernel did before its first cell.
STARTUP_CODE = "IPython's startup code or configuration"


class IndexLink(NamedTuple):
    """The index at `position` of the variable `name`, as it was before the cell or as the cell left it."""

    name: str
    position: int
    is_earlier: bool


class Variable(msgspec.Struct, omit_defaults=True):
    """The description of one value.

    `error` says why the value cannot be saved. `digest` is then random, and so identifies its lineage, and
    `partial_digest` covers whatever content it has.
    `global_names` are the globals that its notebook functions use, and `modules` the modules it references.
    `is_definition` marks a notebook class or function that other variables can hold outside its group.
    `index_links` has, by position, the indexes that it shares (see shared_indexes.py).
    `parts` has the digests of its items or attributes, by selector (see variables/parts.py).
    """

    digest: Digest
    type_name: str
    size: int = 0
    preview: str = ""
    error: str = ""
    global_names: list[str] = []
    modules: list[str] = []
    has_notebook_code: bool = False
    is_definition: bool = False
    index_links: dict[int, IndexLink] = {}
    partial_digest: bytes = b""
    parts: dict[str, Digest] = {}

    def get_content_digest(self) -> bytes:
        """Return what another execution must reproduce, or b"" if the value has no content."""
        return self.partial_digest if self.error else self.digest


class Group(msgspec.Struct, omit_defaults=True):
    """Variables that share mutable objects, and so are saved and loaded together.

    `content` holds the serializable members in order, and `sidecar` the source positions of their code.
    """

    variables: dict[str, Variable]
    content: Content = NO_CONTENT
    sidecar: bytes = b""

    def list_stored_names(self) -> list[str]:
        return [name for name, variable in self.variables.items() if not variable.error]

    def has_errors(self) -> bool:
        return any(variable.error for variable in self.variables.values())

    def compute_identity(self) -> Digest:
        members = (name.encode() + variable.digest for name, variable in self.variables.items())
        return hash_parts(self.content, *members)


class ReadKind(enum.IntEnum):
    """The aspect of the kernel's state that a cell depends on."""

    VALUE = 1  # The value of the variable `name`, or its absence.
    PRESENCE = 2  # Whether `name` is bound.
    ALIASES = 3  # The variables that share objects with `name`, which the cell may have mutated.
    SHARING = 4  # Which of the space-separated variables in `name` share objects.
    NAMES = 5  # The set of bound names, or of the external variables of the module `name`.
    SETTING = 6  # The process setting `name`.
    LOCAL_MODULE = 7  # The source of the local module `name`. See libraries/module_reads.py.
    IMPORT = 8  # Whether an earlier cell imported the module `name`. Without one, all imports.
    HOLDERS = 9  # The set of variables that hold the class or library object with the key `name`.
    INDEX_HOLDERS = 10  # The variables that share an index. `name` is a variable, a space and a position.
    ARRAY_CACHE = 11  # Whether a lazily opened array is in memory. `name` is as for INDEX_HOLDERS.
    EQUAL_CLASS = 12  # Whether a variable holds a class with the key `name`, equal to one that the cell made.
    FRAME_HISTORY = 13  # Occurs only in the records of the first release.
    PART = 14  # One part of a variable. `name` is the variable and a selector, as in `config['years']`.


class Read(NamedTuple):
    kind: ReadKind
    name: str = ""


class Dependency(msgspec.Struct, array_like=True, frozen=True):
    """The `state` in which a cell found `read`, with a short `preview` for explanations."""

    read: Read
    state: bytes
    preview: str = ""


class Import(msgspec.Struct, omit_defaults=True, frozen=True):
    """A `module` that a cell imported.

    If it has `accessors`, a library imported it, and repeating that waits for their use. `environment` has
    the settings of the environment variables that the cell had assigned by then. An import `is_replayed` with
    its cell, and not repeated by itself, if it followed a change to a library that the module can reach.
    """

    module: str = ""
    accessors: tuple[str, ...] = ()
    environment: tuple[tuple[str, bytes], ...] = ()
    is_replayed: bool = False
    precedes_chdir: bool = False  # The local module's import began before its cell's first `os.chdir`.
    # Where its cell found the local module, if the cell's final settings lead elsewhere.
    search_path: str | None = None


class GuardedFile(msgspec.Struct):
    """An execution of `code` wrote `path`, because it was absent, from `dependencies` and `inputs`.

    `content` holds for as long as the file is the one that it wrote.
    """

    code: Digest
    path: str
    content: Observation
    dependencies: list[Dependency]
    inputs: list[Observation]


class Message(msgspec.Struct, array_like=True):
    """One Jupyter output message."""

    type: str
    content: dict[str, Any]


class ExclusiveDirectory(msgspec.Struct, array_like=True):
    """A directory for which `mkdtemp` returned `name`.

    It `is_removed` at exit if it belongs to a TemporaryDirectory, and `is_held` if a variable has that.
    """

    name: str
    subject: str = ""
    is_removed: bool = False
    is_held: bool = False


class CellRecord(msgspec.Struct, omit_defaults=True):
    """What a cell read and how it changed the kernel. It is the `result` of a CELL entry.

    `code` is the digest of the normalized source. `outputs` is a record of type list[Message].
    An empty value in `settings` resets that setting to its default. `task_components` has the parts of
    the identity of each task function, for explanations.

    `inherited_names` are the members of `groups` that are there only because a new value shares objects
    with them. If the cell also mutated or replaced what it read, `earlier_groups` has those groups as it
    found them, each with its members; their content is not retained. `cached_arrays` has the caches that the
    cell left filled, each with the digest of its data (see lazy_arrays.py), and the blocks that its result
    holds (see frame_references.py). `temporary_directories` are the
    paths of its TemporaryDirectory objects in TMPDIR, and `temporary_names` all names that `tempfile`
    drew for it, by the calling module. `exclusive_directories` are the others that `mkdtemp` made for it.

    `library_changes` has the settings of the libraries that the cell may have changed, each with the digest
    of the change if one was seen (see replay/lineage.py). `callback_names` are the `global_names` of what it
    handed to libraries. A cell `is_setup` if any code may see its changes, so that it is replayed before any
    later cell executes. `used_libraries` are those outside the core whose code it ran. `has_result` says that
    it displayed a value. `logged_texts` has what it logged to each file that an earlier cell opened.
    If it has a value without content, a replay must reproduce `text_digest`. `library_objects` has, by
    the setting of a library and then by holder key, all objects of that library that the cell changed. A
    group has no content if its object was not saved (see libraries/held_objects.py).
    """

    code: Digest
    dependencies: list[Dependency] = []
    groups: list[Group] = []
    inherited_names: list[str] = []
    earlier_groups: list[tuple[Group, list[str]]] = []
    deleted_names: list[str] = []
    settings: dict[str, bytes] = {}
    imports: list[Import] = msgspec.field(default_factory=list, name="setup")
    outputs: Content = NO_CONTENT
    task_count: int = 0
    task_cpus: dict[str, int] = {}  # By function, if it declares several.
    task_components: dict[str, dict[str, Digest]] = {}
    volatile_reasons: list[StoredReason] = []
    has_widgets: bool = False
    temporary_directories: list[str] = []
    updated_files: list[str] = []  # The subjects of those effects that are the results of updates in place.
    exclusive_directories: list[ExclusiveDirectory] = []
    cached_arrays: list[tuple[IndexLink, Digest]] = []
    library_changes: dict[str, bytes] = {}
    used_libraries: list[str] = []
    logged_texts: dict[str, str] = {}
    closed_datasets: list[str] = []  # The variables whose xarray datasets it closed.
    callback_names: list[str] = []
    is_cheap: bool = False
    is_setup: bool = False
    text_digest: bytes = b""
    has_result: bool = False
    has_unseeded_draws: bool = False
    is_random_fit: bool = False  # See replay/lineage.py.
    is_replayed_early: bool = False  # See `Replayer._replay_earlier_users`.
    temporary_names: dict[str, list[str]] = {}
    temporary_root: str = ""  # The cell's `tempfile.gettempdir()`, if a value or its output has that path.
    library_objects: dict[str, dict[str, Group]] = {}
    import_inputs: list[str] = []  # The subjects of the files that local modules read as it imported them.
    # The variables with paths from a module's `__file__`, if only they depend on the notebook's directory.
    module_path_names: list[str] = []
    updatable_inputs: list[str] = []  # The subjects of `AccessLog.updatable_inputs`, also of its tasks.
    cell_version: int = 0  # The CELL_VERSION in `code`. Releases before 0.3.0 did not record it.
    appended_files: list[str] = []  # Those of the existing files that were updated without being read.
    omitted_outputs: list[str] = []  # Under an import, the subjects that its reused tasks did not write here.
    volatile_inputs: list[Observation] = []  # What its volatile tasks saw of files. Nothing validates it.
    # By installed package, the paths among the cell's inputs that its import accessed (import_records.py).
    import_subjects: dict[str, list[str]] = {}

    def __post_init__(self) -> None:
        self.volatile_reasons = list(map(decode_reason, self.volatile_reasons))

    def encode(self) -> Payload:
        """Link every content that a reader of the record may load."""
        groups = [*self.groups, *(group for item in self.library_objects.values() for group in item.values())]
        payload = encode_record(self, [self.outputs, *(group.content for group in groups)])
        payload.links += b"".join(split_links(setting)[1] for setting in self.settings.values())
        return payload

    def list_written_names(self) -> list[str]:
        return [name for group in self.groups for name in group.variables] + self.deleted_names

    def list_reads(self, kind: ReadKind) -> list[str]:
        return [item.read.name for item in self.dependencies if item.read.kind is kind]

    def list_read_variables(self) -> list[str]:
        """Return the variables whose values the cell read, whole or in parts."""
        divided_names = (split_part_name(name)[0] for name in self.list_reads(ReadKind.PART))
        return [*self.list_reads(ReadKind.VALUE), *dict.fromkeys(divided_names)]

    def has_failed(self) -> bool:
        return EXCEPTION_REASON in self.volatile_reasons

    def may_be_replayed(self) -> bool:
        return bool(self.library_changes or self.library_objects or any(map(Group.has_errors, self.groups)))

    def has_volatile_kind(self, *kinds: VolatileKind) -> bool:
        """Return whether the cell or one of its tasks has a reason of one of `kinds`."""
        return any(reason.kind in kinds for reason in self.volatile_reasons)

    def has_unverifiable_values(self) -> bool:
        """Return whether a value without content may hold random numbers, which no replay can reproduce."""
        return self.has_unseeded_draws and self.has_values_without_content()

    def has_values_without_content(self) -> bool:
        variables = (variable for group in self.groups for variable in group.variables.values())
        return not all(map(Variable.get_content_digest, variables))


class ContinuationRecord(msgspec.Struct):
    """The cells before `first_index` were taken from `checkpoint`, despite the `differences` by index."""

    checkpoint: str
    first_index: int
    differences: dict[int, str] = {}


class NotebookSource(msgspec.Struct, omit_defaults=True):
    """`Checkpoint.source`: the notebook and the local modules that it imported.

    `notebook` is the file without outputs. `cells` has the source of each code cell, injected parameters
    included. `modules` maps paths, relative to the notebook's directory, to file contents.

    A Jupyter kernel lists its cells in order of execution. `cell_positions` then has the position in that
    list of the notebook's first, second and following code cells, up to the first that is not current.
    `location` is the digest of the path of the kernel's notebook. `roots` are the run's data roots.
    `acceptance` let the run reuse work that ran with other packages. `assumed_checkpoint` is the revision
    from which the run took the states of missing inputs, if it took any.
    """

    file_name: str
    notebook: bytes
    cells: list[str] = []
    modules: dict[str, bytes] = {}
    cell_positions: list[int] | None = None
    location: bytes = b""
    guarded_files: list[GuardedFile] = []
    continuation: ContinuationRecord | None = None
    roots: dict[str, str] = {}
    acceptance: EnvironmentAcceptance | None = None
    assumed_checkpoint: str = ""

    def list_remarks(self) -> tuple[str, ...]:
        """Return `Run.remarks`. A bundle's author chooses their text, so they have no control characters."""
        remarks = [self.acceptance.describe()] if self.acceptance else []
        if self.assumed_checkpoint:
            remarks.append(f"missing inputs were assumed to be as in {self.assumed_checkpoint}")
        remarks = ["".join(filter(str.isprintable, text)) for text in remarks]
        return tuple(
            text if len(text) <= MAX_REMARK_LENGTH else f"{text[: MAX_REMARK_LENGTH - 3]}..."
            for text in remarks
        )


def compute_cell_fingerprint(code: Digest, dependencies: Iterable[Dependency]) -> Digest:
    """Return the fingerprint of the CELL entry for `code` executed against `dependencies`."""
    return hash_parts(code, msgspec.msgpack.encode([(item.read, item.state) for item in dependencies]))


def compute_rebase_fingerprint(code: Digest, dependencies: Iterable[Dependency]) -> Digest:
    """Return the second key of a record with `inherited_names`, which ignores the aliases of what it read."""
    remaining = (item for item in dependencies if item.read.kind is not ReadKind.ALIASES)
    return hash_parts(b"rebase", compute_cell_fingerprint(code, remaining))


def split_part_name(name: str) -> tuple[str, str]:
    """Return the variable and the selector in the name of a PART read."""
    variable_name = name.partition("[")[0].partition(".")[0]
    return variable_name, name.removeprefix(variable_name)


def get_owner_module(name: str) -> str:
    """Return the module of the external variable `module:attribute`, or "" for a notebook variable."""
    return name.rpartition(":")[0]
