"""pyplot's backend, which the first figure of a process loads.

Loading the inline backend turns interactive mode on. If that happens inside a style context, the context
turns it off again, and no later figure is shown. So the backend is loaded if a restored cell had loaded it.
"""

import contextlib
import sys

from recell.libraries.import_hooks import call_after_import
from recell.notebook.cell_sequence import INLINE_BACKEND
from recell.tracing.library_state.containers import Items
from recell.tracing.library_state.watch import LibraryWatch

_SETTING = "loaded backend of pyplot"
_PYPLOT = "matplotlib.pyplot"


class PlotBackend:
    """There is one per process. The choice of another backend is a change that `watch` sees."""

    def __init__(self, watch: LibraryWatch) -> None:
        self._is_expected = False
        call_after_import("matplotlib", lambda _: watch.add_probe("matplotlib", _read_choices))
        call_after_import(_PYPLOT, lambda _: self._load_backend())

    def apply_settings(self, settings: dict[str, bytes]) -> None:
        self._is_expected = _SETTING in settings
        self._load_backend()

    def use_settings(self, settings: dict[str, bytes]) -> contextlib.AbstractContextManager[None]:
        """Loading cannot be undone."""
        return contextlib.nullcontext()

    def capture_changes(self) -> tuple[dict[str, bytes], set[str]]:
        """Return the changed setting, if any, and its name if its earlier value had an effect."""
        if self._is_expected or not _is_loaded():
            return {}, set()
        return {_SETTING: b"\x01"}, {_SETTING} if _read_choices()["hides figures"] else set()

    def _load_backend(self) -> None:
        if self._is_expected and _PYPLOT in sys.modules:
            sys.modules[_PYPLOT]._get_backend_mod()


def _is_loaded() -> bool:
    return getattr(sys.modules.get(_PYPLOT), "_backend_mod", None) is not None


def _read_choices() -> Items:
    parameters = sys.modules["matplotlib"].rcParams
    backend = str(dict.get(parameters, "backend")).replace(INLINE_BACKEND, "inline")
    is_hidden = backend == "inline" and _is_loaded() and not dict.get(parameters, "interactive")
    return {"backend": backend, "hides figures": is_hidden}
