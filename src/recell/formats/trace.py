"""Records of what a task or cell read and wrote outside its arguments."""

import enum
from collections.abc import Iterable

import msgspec

from recell.formats.acceptance import AcceptedChange
from recell.formats.content import NO_CONTENT, Content, Payload
from recell.formats.digest import hash_parts
from recell.formats.records import encode_record


class PackedOptions(msgspec.Struct, array_like=True, frozen=True):
    """`data` has the serialized frames of a dictionary of options, and `digest` identifies its value."""

    digest: bytes
    data: bytes


class ErrorModes(msgspec.Struct, array_like=True, frozen=True):
    """The errors that numpy raises, and the (action, message, category, module) of filters, oldest first.

    `import_indexes` are those of the filters that a library added on import, which may have been deferred.
    """

    raised_errors: list[str]
    warning_filters: list[tuple[str, str, str, str]]
    import_indexes: list[int] = []


class Account(msgspec.Struct, array_like=True, frozen=True):
    """The Unix credentials and the umask of a client's process."""

    user_id: int
    group_ids: frozenset[int]
    umask: int


class Sandbox(msgspec.Struct, frozen=True):
    """Work in a sandbox changes no tracked file, and its results are not indexed (tracing/sandbox).

    `initial_files` is an Effects record that a task applies before it starts. With `shifts_clock`, the user's
    code reads false times.
    """

    initial_files: Content = NO_CONTENT
    shifts_clock: bool = False


class UrlContext(msgspec.Struct, array_like=True, frozen=True):
    """What a notebook knows about the origins of the text in a URL (tracing/observations/url_sources.py).

    Local modules read `import_subjects` in earlier cells, and `import_paths` in this process. The notebook's
    code has all words of the values of `public_variables`.
    """

    import_subjects: list[str] = []
    import_paths: list[str] = []
    public_variables: list[str] = []


class AbandonedFile(msgspec.Struct, array_like=True, frozen=True):
    """A file that `writer`, a task of an ended run, has open. Other users get only its path's digest."""

    inode: int
    path_digest: bytes
    is_appending: bool
    writer: str


class AbandonedWriter(msgspec.Struct, array_like=True, frozen=True):
    """A running task of an ended run. `files` are listed only for a run in another directory."""

    description: str
    files: list[AbandonedFile] | None = None


class View(msgspec.Struct, frozen=True):
    """How one client sees files and the environment. It is sent to workers and never stored.

    `directory` is the notebook's directory, `roots` maps data root names to absolute paths.
    `replaced_variables` has the previous value of each variable that a library set while it was imported.
    `options` has the changed options of libraries, by package. `namespace` is that of the import in use.
    `staging_directory`, if set, is where tasks stage their files instead of the worker's TMPDIR.
    `assumed_entries` are the absent entries that listings show under an import, by directory and name, each
    with whether it is a directory.
    `configuration` has, by package, the JSON form of its configuration files. `options` are relative to it.
    `abandoned_files` are those that the tasks of ended runs in other directories may still write to.
    `kept_files_directory` is where a task that cannot read the log of its run keeps what it replaces.
    `accepted_changes` count as no change when saved work is checked. New work observes the installed states.
    """

    directory: str
    working_directory: str
    roots: dict[str, str] = {}
    ignored_paths: list[str] = []
    immutable_url_prefixes: list[str] = []
    environ: dict[str, str] = {}
    replaced_variables: dict[str, str | None] = {}
    options: dict[str, PackedOptions] = {}
    error_modes: ErrorModes | None = None
    account: Account | None = None
    staging_directory: str = ""
    sandbox: Sandbox | None = None
    namespace: str = ""
    assumed_entries: dict[str, dict[str, bool]] = {}
    configuration: dict[str, str] = {}
    abandoned_files: list[AbandonedFile] = []
    accepted_changes: tuple[AcceptedChange, ...] = ()
    url_context: UrlContext = msgspec.field(default_factory=UrlContext)
    kept_files_directory: str = ""


class ObservationKind(enum.IntEnum):
    FILE = 1
    PROBE = 2
    LISTING = 3
    ENVIRONMENT_VARIABLE = 4
    URL = 5
    DISTRIBUTION = 6
    LINK = 7
    PROGRAM = 8
    LOCATION = 9
    URL_LISTING = 10
    METADATA = 11
    IDENTITY = 12
    MODULE = 13  # a top-level module that no distribution provides
    PLUGINS = 14  # a group of entry points
    LIBRARY_VARIABLES = 15  # the variables that match space-separated names and "PREFIX*" patterns
    BINARY_VARIABLES = 16  # the variables that a binary or its shared libraries name
    SHARED_LIBRARIES = 17  # those of a binary
    LIBRARIES = 18  # `state` is an encoded list of a task's observations of libraries
    OPTIONS = 19  # those that a task's client has set for a package
    CONFIGURATION = 24  # a group of options, as the user's configuration of a library sets them
    EDITS = 25  # those to the files of an installed package
    DATE = 26  # see tracing/dates/readings.py
    SUMMARY = 32  # the version of a summary of Dask layers, which is never validated


# The inputs that are data, as opposed to code, libraries and settings.
DATA_KINDS = frozenset(
    ObservationKind[name] for name in ("FILE", "PROBE", "LISTING", "LINK", "METADATA", "URL", "URL_LISTING")
)


class Observation(msgspec.Struct, array_like=True, frozen=True, order=True, gc=False):
    """The `state` in which work found `subject`, a root-relative path, a name or a URL.

    `signature` is the file's stat signature. It is a validation hint and not part of any identity.
    An observation of the notebook's location has that directory instead, for an export.
    """

    kind: ObservationKind
    subject: str
    state: bytes
    signature: bytes = b""


class EffectKind(enum.IntEnum):
    WRITE = 1
    DELETE = 2
    MAKE_DIRECTORY = 3
    SYMLINK = 4


class FileEffect(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """One change to the root-relative `path`.

    DELETE removes a whole tree. The `content` of a SYMLINK is its inline target.
    """

    kind: EffectKind
    path: str
    content: Content = NO_CONTENT
    mode: int = 0


class UpdatedFile(msgspec.Struct, array_like=True, frozen=True):
    """The root-relative `path` had `signature` before an update in place. It is empty if the file was absent.

    `is_read` says that the work also opened the file for reading.
    """

    path: str
    signature: bytes = b""
    is_read: bool = False


class Effects(msgspec.Struct, omit_defaults=True):
    """What a hit replays: file changes in order, and a task's captured output.

    `shared_subjects` are real files without data, such as lock files, that a task creates if they are absent.
    """

    files: list[FileEffect] = []
    stdout: str = ""
    stderr: str = ""
    shared_subjects: list[str] = []


def compute_variant(observations: Iterable[Observation]) -> bytes:
    """Return the identity of a set of observations, or b"" for the empty set."""
    # Unlike a set, a dictionary keeps the order, so sorted `observations` take linear time.
    identities = sorted({(item.kind, item.subject, item.state): None for item in observations})
    return hash_parts(msgspec.msgpack.encode(identities)) if identities else b""


def encode_effects(effects: Effects) -> Payload:
    """Return the record of `effects`, which keeps the written files alive."""
    return encode_record(effects, (effect.content for effect in effects.files))


def observe_versions(versions: Iterable[tuple[str, str]]) -> list[Observation]:
    """Return the observation of each (distribution name, version)."""
    return [Observation(ObservationKind.DISTRIBUTION, name, version.encode()) for name, version in versions]
