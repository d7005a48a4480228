"""Proves from bytecode that a function uses a path only to locate files.

Its result then does not depend on where the path's root is mounted. The proof follows the path through
locals, joins and calls of user functions, and fails at any instruction that it does not know.
"""

import builtins
import enum
import functools
import inspect
import types
from typing import Any, NamedTuple

from recell.fingerprint.code_analysis import iterate_code
from recell.fingerprint.modules import is_user_module
from recell.formats.instructions import iterate_instructions
from recell.formats.module_names import get_package

MAX_CALL_DEPTH = 5

_LIBRARIES = frozenset(
    {"builtins", "io", "_io", "os", "posix", "posixpath", "genericpath", "pathlib", "gzip", "shutil"}
    | {"numpy", "scipy", "pandas", "pyarrow", "xarray", "netCDF4", "h5py", "zarr"}
)
_OPENING_FUNCTIONS = frozenset(
    {
        "open",
        "load",
        "loadtxt",
        "genfromtxt",
        "fromfile",
        "loadmat",
        "save",
        "savez",
        "savetxt",
        "File",
        "Dataset",
    }
    | {"open_dataset", "open_dataarray", "open_mfdataset", "open_zarr", "load_dataset", "load_dataarray"}
    | {
        "read_csv",
        "read_parquet",
        "read_table",
        "read_feather",
        "read_excel",
        "read_pickle",
        "savez_compressed",
    }
    | {"exists", "isfile", "isdir", "getsize", "listdir", "makedirs"}
)
_OPENING_METHODS = frozenset(
    {
        "open",
        "read_text",
        "read_bytes",
        "write_text",
        "write_bytes",
        "exists",
        "is_file",
        "is_dir",
        "mkdir",
        "stat",
    }
)
_WRITING_METHODS = frozenset({"to_netcdf", "to_zarr", "to_csv", "to_parquet", "savefig", "tofile"})
# With these, code gets at a path through its frame or through an opened file.
_REFLECTION_NAMES = frozenset(
    {"locals", "vars", "globals", "eval", "exec", "query", "f_locals", "f_globals"}
    | {"encoding", "filename", "filepath"}
)
# These attributes of a file, a store or an OSError hold its path.
_PATH_ATTRIBUTES = frozenset({"name", "path", "store", "store_path", "args"})
_CALL_OPERATIONS = ("CALL", "CALL_KW")
_IGNORED_OPERATIONS = frozenset({"EXTENDED_ARG", "NOP", "PRECALL", "PUSH_NULL", "RESUME"})


class PathKind(enum.Enum):
    """The last component of a ROOT differs between sites. That of a path BELOW_ROOT does not."""

    ROOT = enum.auto()
    BELOW_ROOT = enum.auto()


class _Method(NamedTuple):
    owner: object
    name: str


class _EscapeError(Exception):
    """The text of the path may affect the result."""


def is_locator_parameter(function: object, parameter: int | str, kind: PathKind) -> bool:
    """Return whether `function` only locates files with its argument of that position or keyword."""
    try:
        _follow_arguments(function, {parameter: kind}, 0)
    except _EscapeError:
        return False
    return True


def is_locator_global(function: types.FunctionType, name: str, kind: PathKind) -> bool:
    """Return whether `function` only locates files with its global `name`."""
    try:
        for code in iterate_code(function.__code__):
            if name in code.co_names or _REFLECTION_NAMES.intersection(code.co_names):
                _Interpreter(function.__globals__, {}, {name: kind}, 0).follow_paths(code)
    except _EscapeError:
        return False
    return True


def is_locator_call(frame: types.FrameType) -> bool:
    """Return whether `frame` only locates files with the path that its call in progress returns."""
    code = frame.f_code
    calls = [item.offset for item in iterate_instructions(code) if item.offset <= frame.f_lasti][-1:]
    # The namespace of a notebook observes other lookups.
    scope = {name: value for name in code.co_names if (value := dict.get(frame.f_globals, name)) is not None}
    if not any(item[0] in _CALL_OPERATIONS and item[3] in calls for item in _list_operations(code)):
        return False
    try:
        _Interpreter(scope, {}, {}, 0, calls[0]).follow_paths(code)
    except _EscapeError:
        return False
    return True


def _follow_arguments(function: object, arguments: dict[int | str, PathKind], depth: int) -> None:
    if not isinstance(function, types.FunctionType) or depth > MAX_CALL_DEPTH:
        raise _EscapeError
    code = function.__code__
    names: dict[int | str, str] = dict(enumerate(code.co_varnames[: code.co_argcount]))
    names |= {
        name: name
        for name in code.co_varnames[code.co_posonlyargcount : code.co_argcount + code.co_kwonlyargcount]
    }
    if not arguments.keys() <= names.keys():
        raise _EscapeError
    paths = {names[parameter]: kind for parameter, kind in arguments.items()}
    _Interpreter(function.__globals__, paths, {}, depth).follow_paths(code)


class _Interpreter:
    """Simulates the stack. An entry is a PathKind, a _Method, a known object, or None for any other.

    The call at the bytecode offset `path_offset` returns a path.
    """

    def __init__(
        self,
        scope: dict[str, Any],
        local_paths: dict[str, PathKind],
        global_paths: dict[str, PathKind],
        depth: int,
        path_offset: int = -1,
    ) -> None:
        self._path_offset = path_offset
        self._scope = scope
        self._local_paths = local_paths
        self._global_paths = global_paths
        self._depth = depth
        self._stack: list[Any] = []
        self._keyword_names: tuple[str, ...] = ()

    def follow_paths(self, code: types.CodeType) -> None:
        """A local that is assigned a path anywhere counts as one everywhere."""
        previous = None
        while previous != self._local_paths:
            previous = dict(self._local_paths)
            for operation, argument, is_jump_target, offset in _list_operations(code):
                if is_jump_target:
                    self._discard_values(len(self._stack))
                self._apply_operation(operation, argument)
                if offset == self._path_offset:
                    self._stack[-1] = PathKind.BELOW_ROOT
        if _REFLECTION_NAMES.intersection(code.co_names) or self._local_paths.keys() & set(code.co_cellvars):
            raise _EscapeError

    def _apply_operation(self, operation: str, argument: Any) -> None:
        push = self._stack.append
        match operation:
            case "LOAD_FAST" | "LOAD_FAST_CHECK":
                push(self._local_paths.get(argument))
            case "LOAD_CONST" | "LOAD_DEREF":
                push(argument if operation == "LOAD_CONST" else None)
            case "LOAD_GLOBAL" | "LOAD_NAME":
                push(
                    self._global_paths.get(argument)
                    or self._scope.get(argument, vars(builtins).get(argument))
                )
            case "STORE_FAST":
                (value,) = self._pop_values(1)
                if type(value) is not PathKind:
                    _reject_paths([value])
                elif self._local_paths.get(argument) is not PathKind.ROOT:
                    self._local_paths[argument] = value
            case "LOAD_ATTR" | "LOAD_METHOD":
                push(_get_attribute(self._pop_values(1)[0], argument))
            case "KW_NAMES":
                self._keyword_names = argument
            case "CALL" | "CALL_KW":
                names = self._pop_values(1)[0] if operation == "CALL_KW" else self._keyword_names
                self._keyword_names = ()
                callee, *values = self._pop_values(argument + 1)
                push(
                    self._call_function(
                        callee, dict(zip([*range(argument - len(names)), *names], values, strict=True))
                    )
                )
            case "POP_TOP":
                self._pop_values(1)
                self._discard_values(len(self._stack))
            case "JOIN":
                push(_join_paths(self._pop_values(argument)))
            case "COMPUTE":
                self._discard_values(argument)
                push(None)
            case _:
                self._discard_values(len(self._stack))
                if "LOAD" in operation and (argument in self._local_paths or argument in self._global_paths):
                    raise _EscapeError

    def _call_function(self, callee: Any, arguments: dict[int | str, Any]) -> PathKind | None:
        paths = {parameter: value for parameter, value in arguments.items() if type(value) is PathKind}
        _reject_paths([value for value in arguments.values() if type(value) is not PathKind])
        if type(callee) is _Method:
            if type(callee.owner) is not PathKind:
                _reject_paths([] if callee.name in _WRITING_METHODS else list(paths.values()))
            elif callee.name in ("joinpath", "as_posix") or (
                callee.name in ("with_name", "with_suffix") and callee.owner is PathKind.BELOW_ROOT
            ):
                return _join_paths([callee.owner, *arguments.values()])
            elif paths or callee.name not in _OPENING_METHODS:
                raise _EscapeError
        elif paths and (
            type(callee) is not types.FunctionType or not is_user_module(callee.__globals__.get("__name__"))
        ):
            package = get_package(getattr(callee, "__module__", None))
            name = getattr(callee, "__name__", None) if package in _LIBRARIES else None
            if name in ("str", "fspath", "Path", "join"):
                return _join_paths(list(arguments.values()))
            if name not in _OPENING_FUNCTIONS and (name != "basename" or PathKind.ROOT in paths.values()):
                raise _EscapeError
        elif paths:
            _follow_arguments(callee, paths, self._depth + 1)
        return None

    def _pop_values(self, count: int) -> list[Any]:
        return [self._stack.pop() if self._stack else None for _ in range(count)][::-1]

    def _discard_values(self, count: int) -> None:
        _reject_paths(self._pop_values(count))


def _reject_paths(values: list[Any]) -> None:
    if any(type(value.owner if type(value) is _Method else value) is PathKind for value in values):
        raise _EscapeError


def _join_paths(parts: list[Any]) -> PathKind | None:
    _reject_paths(parts[1:] if parts and type(parts[0]) is PathKind else parts)
    if not parts or type(parts[0]) is not PathKind:
        return None
    return parts[0] if len(parts) == 1 else PathKind.BELOW_ROOT


def _get_attribute(owner: object, name: str) -> object:
    if type(owner) is _Method:
        _reject_paths([owner])
    if owner is PathKind.BELOW_ROOT and name in ("name", "stem", "suffix"):
        return None
    if issubclass(type(owner), types.ModuleType):
        return inspect.getattr_static(owner, name, None)
    if name in _PATH_ATTRIBUTES:
        raise _EscapeError
    return _Method(owner, name)


@functools.lru_cache(maxsize=1024)
def _list_operations(code: types.CodeType) -> list[tuple[str, Any, bool, int]]:
    """Return each operation, its argument, whether it is a jump target and its offset, in any Python version.

    JOIN and COMPUTE replace as many values as their argument by one. A JOIN starts with its first operand.
    """
    operations = []
    for item in iterate_instructions(code):
        name, argument = item.opname, item.argval
        steps = [(name, argument)]
        if name in _IGNORED_OPERATIONS:
            steps = [("JUMP_TARGET", None)] * item.is_jump_target
        elif name.count("_FAST") == 2:
            steps = [
                (f"{verb}_FAST", local) for verb, local in zip(name.split("_")[::2], argument, strict=True)
            ]
        elif name == "KW_NAMES":
            steps = [(name, code.co_consts[item.arg or 0])]
        elif name in ("BINARY_OP", "BINARY_SUBSCR", "FORMAT_WITH_SPEC"):
            steps = [("JOIN" if item.argrepr in ("/", "+") else "COMPUTE", 2)]
        elif name in ("FORMAT_VALUE", "FORMAT_SIMPLE"):
            steps = [("COMPUTE", 2 if item.arg & 4 else 1) if item.arg else ("JOIN", 1)]
        elif name in ("BUILD_STRING", "BUILD_LIST", "BUILD_TUPLE", "BUILD_MAP", "BUILD_CONST_KEY_MAP"):
            count = 2 * argument if name == "BUILD_MAP" else argument + (name == "BUILD_CONST_KEY_MAP")
            steps = [("JOIN" if name == "BUILD_STRING" else "COMPUTE", count)]
        operations += [
            (*step, item.is_jump_target and not index, item.offset) for index, step in enumerate(steps)
        ]
    return operations
