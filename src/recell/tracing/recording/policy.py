"""Which paths are tracked."""

import functools
import os
import re
import sys
import tempfile
from collections.abc import Sequence

import msgspec

from recell.formats.trace import AbandonedFile, Account, View
from recell.tracing.outputs.accounts import UNREACHABLE_ROOT_NAME
from recell.tracing.outputs.input_backups import InputBackups
from recell.tracing.scope import state

_SYSTEM_PATHS = (
    *("/proc", "/sys", "/dev", "/etc", "/run", "/var/run", "/var/cache", "/var/lib/sss", "/private/etc"),
    *(
        "/bin",
        "/sbin",
        "/lib",
        "/lib64",
        "/System",
        "/Library",
        "/usr/X11",
        "/usr/X11R6",
        "/selinux",
        "/var/lib/libuuid",
    ),
)
_SYSTEM_DATA_PREFIXES = ("/etc/", "/usr/share/", "/usr/local/share/", "/usr/local/etc/", "/var/cache/")
_INSTALLATION_NAMES = (
    *("bin", "sbin", "lib", "lib64", "libexec", "share", "etc", "ssl", "var"),
    *("pyvenv.cfg", "conda-meta"),
)
_HOME_NAMES = (
    *(
        ".local/bin",
        ".local/lib",
        ".local/state",
        ".conda",
        ".pyenv",
        ".ipython",
        ".jupyter",
        ".matplotlib",
        ".dask",
    ),
    *(".fonts", ".fonts.conf", ".fonts.conf.d", ".fontconfig", ".terminfo", ".inputrc", ".nv", ".recell"),
    *(".aws", ".boto", ".netrc", ".ssh", ".cdsapirc", ".ecmwfapirc", ".urs_cookies", ".esg", "Library"),
    ".wget-hsts",
)
_APPLICATION_DIRECTORIES = {
    "XDG_CACHE_HOME": ".cache",
    "XDG_CONFIG_HOME": ".config",
    "XDG_DATA_HOME": ".local/share",
}
_APPLICATION_NAME = re.compile(
    r"(fontconfig|fonts|jupyter|ipython|conda|pip|uv|git|gcloud|mesa_\w+|proj|pulse|dconf|python-entrypoints"
    r"|black|bokeh|cupy|dask|distributed|fsspec|jedi|matplotlib|numba|parso|pint|pyopencl|pytools|triton)$"
)
_CREDENTIAL_NAME = re.compile(r"credential|token|secret|cookie|rclone", re.IGNORECASE)
_DATA_SUFFIX = re.compile(r"\.(nc4?|h5|hdf5?|zarr|gri?b2?|csv|parquet|np[yz]|tiff?|geojson|shp)/")
_CODE_OR_METADATA = re.compile(r"\.(pyc?|pth|so[.\d]*)$|/__pycache__|\.(dist|egg)-info(/|$)")
_IGNORED_SUFFIXES = ("/.ncrc/", "/.daprc/", "/.dodsrc/")  # netCDF's connection settings
# What process pools and MPI create in /dev/shm and the temporary directory.
_POOL_NAME_PREFIXES = ("sem.", "psm_", "pym-", "pymp-", "__KMP", "joblib_memmapping_folder_", "mpich_shm_")


class ConcurrentWork(msgspec.Struct, frozen=True):
    """What runs beside a replay, whose saved execution changed the physical trees `output_paths`.

    `thread_ids` are native ids. If `has_busy_thread`, those threads may use pools or start programs.
    """

    replay_thread_id: int
    thread_ids: frozenset[int]
    has_busy_thread: bool
    output_paths: frozenset[str]


class PathPolicy(msgspec.Struct, frozen=True):
    """The longest matching prefix decides whether a path is tracked. Unmatched paths are tracked.

    `search_path` is PATH, and `program_directories` are its entries that are outside the roots. Below
    `application_prefixes`, such as ~/.config, the files of installed libraries are ignored, except data.
    Below `cache_prefixes`, which are among them, only those of listed applications are.
    `file_cache_prefixes` hold the copies of received Files, to which work must add no entry.
    `account`, `staging_directory` and `assumed_entries` are those of the view.
    `user_ignored_prefixes` are those of RECELL_IGNORE_PATHS.
    """

    change_feed_path: str
    notebook_prefix: str
    working_directory: str
    temporary_prefix: str
    tracked_prefixes: tuple[str, ...]
    ignored_prefixes: tuple[str, ...]
    search_path: tuple[str, ...]
    program_directories: frozenset[str]
    application_prefixes: tuple[str, ...]
    library_prefixes: tuple[str, ...]
    account: Account | None = None
    staging_directory: str = ""
    has_sandbox: bool = False
    assumed_entries: dict[str, dict[str, bool]] = {}
    file_cache_prefixes: tuple[str, ...] = ()
    user_ignored_prefixes: tuple[str, ...] = ()
    cache_prefixes: tuple[str, ...] = ()
    previous_entry_directory: str = ""
    abandoned_files: tuple[AbandonedFile, ...] = ()
    home_directory: str = ""
    input_backup_directory: str = ""
    kept_files_directory: str = ""
    concurrent_work: ConcurrentWork | None = None

    def is_tracked(self, path: str) -> bool:
        path += "/"
        if UNREACHABLE_ROOT_NAME in path:
            return True
        if "/__pycache__/" in path or path.endswith(_IGNORED_SUFFIXES):
            return False
        if not path.startswith(self.ignored_prefixes):
            return not (path.startswith(self.application_prefixes) and self._is_application_state(path))
        if not path.startswith(self.tracked_prefixes):
            return path.startswith(_SYSTEM_DATA_PREFIXES) and self._is_system_data(path)
        return _match_longest(path, self.tracked_prefixes) > _match_longest(path, self.ignored_prefixes)

    def is_library_file(self, path: str) -> bool:
        """Return whether the untracked `path` is ignored only for being in a library's user directory."""
        if not path.startswith(self.application_prefixes) or f"{path}/".startswith(self.ignored_prefixes):
            return False
        relative_path = path[_match_longest(path, self.application_prefixes) :]
        return "/" in relative_path and not (
            _APPLICATION_NAME.match(relative_path.partition("/")[0])
            or _CREDENTIAL_NAME.search(relative_path)
            or "/__pycache__" in path
        )

    def is_package_data(self, path: str) -> bool:
        """Return whether the untracked `path` may be a file of an installed package that is no module."""
        return path.startswith(self.library_prefixes) and not _CODE_OR_METADATA.search(path)

    def contains_root(self, path: str) -> bool:
        """Return whether `path` is a root, or an ancestor of a root or of an ignored directory."""
        prefix = path.rstrip("/") + "/"
        return any(root.startswith(prefix) for root in self.tracked_prefixes + self.ignored_prefixes)

    def _is_system_data(self, path: str) -> bool:
        is_ignored_further = _match_longest(path, self.ignored_prefixes) > _match_longest(
            path, _SYSTEM_DATA_PREFIXES
        )
        return not is_ignored_further and is_data_path(path)

    def _is_application_state(self, path: str) -> bool:
        if path.startswith(self.tracked_prefixes) and _match_longest(
            path, self.tracked_prefixes
        ) >= _match_longest(path, self.application_prefixes):
            return False
        name = path[_match_longest(path, self.application_prefixes) :].partition("/")[0]
        if _CREDENTIAL_NAME.search(path, _match_longest(path, self.application_prefixes)):
            return True
        # Outside the caches, a library may write credentials under any name, which must not be saved.
        library_prefixes = () if name and path.startswith(self.cache_prefixes) else self.library_prefixes
        return not is_data_path(path) and _is_application(name, library_prefixes)


def is_data_path(path: str) -> bool:
    """Return whether `path` or one of its ancestors has the suffix of a data format."""
    return _DATA_SUFFIX.search(path + "/") is not None


@functools.lru_cache(maxsize=1024)
def _is_application(name: str, library_prefixes: tuple[str, ...]) -> bool:
    return bool(_APPLICATION_NAME.match(name)) or any(
        os.path.isdir(prefix + name) for prefix in library_prefixes
    )


def create_policy(view: View, internal_directories: Sequence[str]) -> PathPolicy:
    """Return the policy for `view`, which also ignores `internal_directories`."""
    installations = {"/usr", "/usr/local", sys.prefix, sys.base_prefix}
    homes = {os.path.expanduser("~"), view.environ.get("HOME", "/")}
    cache_variables = ("RECELL_HOME", "MPLCONFIGDIR", "IPYTHONDIR")
    cache_directories = {
        environ.get(name) for name in cache_variables for environ in (view.environ, os.environ)
    }
    application_directories = [
        *(os.path.join(home, name) for home in homes for name in _APPLICATION_DIRECTORIES.values()),
        *(environ.get(name) for name in _APPLICATION_DIRECTORIES for environ in (view.environ, os.environ)),
    ]
    user_caches = [
        *(os.path.join(home, ".cache") for home in homes),
        *(environ.get("XDG_CACHE_HOME") for environ in (view.environ, os.environ)),
    ]
    roots = _make_prefixes([view.directory, *view.roots.values()])
    default_prefixes = _make_prefixes(
        [
            *_SYSTEM_PATHS,
            *(f"{directory}/{name}" for directory in installations for name in _INSTALLATION_NAMES),
            *(os.path.join(home, name) for home in homes for name in _HOME_NAMES),
        ],
        resolve_links=False,
    ) | _make_prefixes([*internal_directories, *filter(None, cache_directories)])
    search_path = tuple(map(os.path.normpath, os.get_exec_path(view.environ)))
    temporary_prefix = os.path.join(os.path.realpath(tempfile.gettempdir()), "")
    recell_home = os.path.expanduser(os.environ.get("RECELL_HOME") or "~/.recell")
    return PathPolicy(
        change_feed_path=state.change_feed_path,
        previous_entry_directory=state.previous_entry_directory,
        abandoned_files=tuple(view.abandoned_files),
        home_directory=os.path.expanduser(view.environ.get("RECELL_HOME") or "~/.recell"),
        input_backup_directory=InputBackups.current.directory if InputBackups.current else "",
        kept_files_directory=view.kept_files_directory,
        notebook_prefix=os.path.join(view.directory, ""),
        working_directory=view.working_directory,
        temporary_prefix=temporary_prefix,
        tracked_prefixes=(*roots, "/dev/shm/", "/run/media/"),
        ignored_prefixes=(
            *default_prefixes - roots,
            *_make_prefixes(view.ignored_paths),
            *(parent + name for parent in ("/dev/shm/", temporary_prefix) for name in _POOL_NAME_PREFIXES),
        ),
        search_path=search_path,
        program_directories=frozenset(
            path for path in search_path if path[0] == "/" and not f"{path}/".startswith(tuple(roots))
        ),
        application_prefixes=tuple(_make_prefixes(list(filter(None, application_directories)))),
        library_prefixes=tuple(_make_prefixes(list(internal_directories))),
        user_ignored_prefixes=tuple(_make_prefixes(view.ignored_paths)),
        account=view.account,
        staging_directory=view.staging_directory,
        assumed_entries=view.assumed_entries,
        has_sandbox=view.sandbox is not None,
        file_cache_prefixes=tuple(_make_prefixes([os.path.join(recell_home, "files")])),
        cache_prefixes=tuple(_make_prefixes(list(filter(None, user_caches)))),
    )


def _make_prefixes(paths: list[str], resolve_links: bool = True) -> set[str]:
    aliases = [*map(os.path.abspath, paths), *(map(os.path.realpath, paths) if resolve_links else ())]
    return {os.path.join(alias, "") for alias in aliases}


def _match_longest(path: str, prefixes: tuple[str, ...]) -> int:
    return max(len(prefix) for prefix in prefixes if path.startswith(prefix))
