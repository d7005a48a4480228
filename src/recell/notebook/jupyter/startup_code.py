"""What an IPython profile does to a kernel before its first cell. `recell run` uses no profile."""

import re
import sys
from typing import Any

from recell.fingerprint.modules import is_local_module
from recell.formats.digest import hash_parts
from recell.notebook.cell_source import CellSource
from recell.notebook.jupyter.shell import KernelShell
from recell.notebook.records import STARTUP_CODE
from recell.notebook.variables.live_variables import is_tracked_name

_APPLICATION_OPTIONS = ("code_to_run", "gui", "matplotlib", "module_to_run", "pylab")
# The configuration of these classes reaches no cell.
_FRONT_END_CLASSES = ("Completer", "History", "IPCompleter", "ProfileDir", "Session", "Terminal")
# It acts only on edited modules, which stale_modules.py follows.
_AUTORELOAD = "autoreload"
# It selects only the encoding in which figures are displayed.
_FIGURE_FORMAT = "InlineBackend.figure_format"
_IGNORED_LINE = re.compile(
    rf"(?m)^%(?:load_ext +{_AUTORELOAD} *|{_AUTORELOAD}\b.*|config +{_FIGURE_FORMAT}.*)$"
)


class StartupCode:
    """Is constructed before the profile's code runs in `shell`, and `capture_effects` is called after that.

    `settings` identify the code and the configuration. `variables` are those that the code bound, and
    `module_names` the local modules that it imported.
    """

    def __init__(self, shell: KernelShell) -> None:
        self.settings: dict[str, bytes] = {}
        self.variables: dict[str, Any] = {}
        self.module_names: set[str] = set()
        self._shell = shell
        self._earlier_names, self._earlier_modules = set(shell.namespace.copy_values()), set(sys.modules)

    def capture_effects(self, application: Any) -> None:
        shell = self._shell
        own_classes = {cls.__name__ for item in (application, shell.kernel) for cls in type(item).__mro__}
        texts = [*shell.executed_scripts, *application.exec_lines]
        sources = (CellSource(_IGNORED_LINE.sub("", text)) for text in texts)
        extensions = [*application.extensions, *application.extra_extensions]
        items = [
            *((name, value) for name in _APPLICATION_OPTIONS if (value := getattr(application, name))),
            *(name for name in extensions if name != _AUTORELOAD),
            *(source.digest for source in sources if not source.is_empty),
            *(
                (section, name, value)
                for section, values in sorted(application.config.items())
                for name, value in (sorted(values.items()) if isinstance(values, dict) else ())
                if not f"{section}.{name}".startswith(_FIGURE_FORMAT)
                if not (section in own_classes or section.startswith(_FRONT_END_CLASSES))
            ),
        ]
        if items:
            self.settings = {STARTUP_CODE: hash_parts(ascii(items).encode())}
            self.module_names = set(filter(is_local_module, sys.modules.keys() - self._earlier_modules))
        for name, value in shell.namespace.copy_values().items():
            if name not in self._earlier_names and is_tracked_name(name):
                self.variables[name] = value
                shell.user_ns_hidden.pop(name, None)
