"""The libraries that a server imports for a notebook's kernels, before their shell can be initialized."""

import builtins
import contextlib
import os
import sys
from collections.abc import Iterable, Iterator
from importlib.machinery import PathFinder
from typing import TYPE_CHECKING, Any, cast

from ipykernel.iostream import OutStream
from IPython.core.interactiveshell import InteractiveShell

from recell.formats.module_names import get_package
from recell.libraries.packages import DEFERRED_PACKAGES, is_audited
from recell.notebook.cell_sequence import Step
from recell.notebook.jupyter.shell import KernelShell
from recell.notebook.preloading.libraries import (
    DISTRIBUTED_MODULES,
    PreloadedLibraries,
    iterate_leading_imports,
    list_preloadable_modules,
)

if TYPE_CHECKING:
    from recell.notebook.preloading.import_inputs import ImportInputs

preloaded_streams: dict[str, OutStream] = {}


def predict_modules(source: str) -> list[str]:
    """Return what `list_preloadable_modules` would probably give for the restored first cell `source`."""
    names: dict[str, None] = {}
    for name, members in iterate_leading_imports(source):
        if not is_audited(package := get_package(name)):
            break
        if package in DEFERRED_PACKAGES:
            names |= dict.fromkeys([name, *filter(_is_module, members)])
    return [name for name in names if not name.startswith(DISTRIBUTED_MODULES)]


def _is_module(name: str) -> bool:
    """Return whether the submodule `name` has a file, without importing its parents."""
    package, *parents, _ = name.split(".")
    locations = getattr(PathFinder.find_spec(package), "submodule_search_locations", None) or ()
    spec = PathFinder.find_spec(name.rpartition(".")[2], [os.path.join(item, *parents) for item in locations])
    return bool(spec and spec.has_location)


class KernelLibraries(PreloadedLibraries):
    """An import may ask whether there is a shell with a kernel. Any other use of either prevents forks."""

    is_interactive = True

    def matches_steps(self, restored_steps: Iterable[Step]) -> bool:
        """A module's import includes that of its parents."""
        prefixes = tuple(f"{name}." for name in list_preloadable_modules(restored_steps))
        return all(any(item.startswith(f"{name}.") for item in prefixes) for name in self.module_names)

    @contextlib.contextmanager
    def _open_shell(self, inputs: "ImportInputs") -> Iterator[KernelShell]:
        shell: Any = KernelShell.__new__(KernelShell)
        shell.init_tracking()
        shell.init_environment()
        KernelShell.preloaded_instance = shell
        # Opening a notebook starts this server, so it must not execute a file from that directory.
        search_path, sys.path[:] = list(sys.path), filter(None, sys.path)
        with (
            self._imitate_shell(shell),
            contextlib.redirect_stdout(_UnconnectedStream("stdout")),
            contextlib.redirect_stderr(_UnconnectedStream("stderr")),
        ):
            yield shell
        sys.path[:] = search_path
        self.can_fork &= not inputs.list_searched_entries(os.getcwd())

    @contextlib.contextmanager
    def _imitate_shell(self, shell: Any) -> Iterator[None]:
        def get_attribute(owner: object, name: str) -> Any:
            caller = get_package(sys._getframe(1).f_globals.get("__name__", ""))
            self.can_fork &= name in ("__class__", "kernel") or caller in ("recell", "traitlets")
            return object.__getattribute__(owner, name)

        shell_class: Any = KernelShell
        shell.kernel = type("Kernel", (), {"__getattribute__": get_attribute})()
        shell_class.__getattribute__, InteractiveShell._instance = get_attribute, shell
        vars(builtins).update(__IPYTHON__=True, get_ipython=lambda: shell)
        yield
        InteractiveShell._instance = None
        del shell_class.__getattribute__, vars(builtins)["get_ipython"]


class _UnconnectedStream(OutStream):
    """Discards its text, until `connect_stream` makes it an OutStream."""

    encoding = "UTF-8"

    def __init__(self, name: str) -> None:
        preloaded_streams[name] = self

    def write(self, string: str) -> int:
        return len(string)

    def flush(self) -> None:
        pass

    def isatty(self) -> bool:
        return False


def connect_stream(session: object, thread: object, name: str, **options: Any) -> OutStream:
    """Is ipykernel's `outstream_class` in a fork, because libraries keep the streams of their import."""
    stream: Any = preloaded_streams[name]
    stream.__class__ = OutStream
    stream.__init__(session, thread, name, **options)
    return cast(OutStream, stream)
