"""The settings of the shell and the interpreter that a cell, or a library that it calls, can change."""

import copyreg
import functools
import gc
import sys
import tempfile
from typing import Any

from recell.fingerprint.modules import is_user_module
from recell.formats.module_names import get_package
from recell.libraries.packages import ENGINE_PACKAGES
from recell.tracing.library_state.containers import Items
from recell.tracing.library_state.owners import find_defining_package

# These register their callbacks by themselves, when they are first used.
_AUTOMATIC_PACKAGES = (ENGINE_PACKAGES - {"__main__"}) | {"matplotlib"}
_FIGURE_CLASS_NAME = ("matplotlib.figure", "Figure")
# The formats for which IPython passes other keywords than their name and `base64`.
_FORMAT_KEYWORDS: dict[str, dict[str, Any]] = {
    "jpeg": {"fmt": "jpg", "base64": True},
    "png2x": {"base64": True},
    "retina": {"base64": True},
    "svg": {"fmt": "svg"},
}


def read_shell_settings(shell: Any) -> Items:
    """Describe `shell`, so that equal descriptions in two processes stand for equal settings."""
    formatters = shell.display_formatter.formatters
    text_formatter = formatters["text/plain"]
    reloader = getattr(shell.magics_manager.registry.get("AutoreloadMagics"), "_reloader", None)
    configurations = {id(item.config): item.config for item in shell.configurables}.values()
    return {
        "input": (shell.ast_node_interactivity, shell.autocall, shell.autoawait, shell.compile.flags),
        "output": (*shell.display_formatter.active_types, shell.InteractiveTB.mode),
        # A library such as rich may replace the formatter with one that has none of these options.
        "text": tuple(getattr(text_formatter, key, None) for key in ("float_format", "pprint", "max_width")),
        **{("extension", name): True for name in sorted(shell.extension_manager.loaded)},
        "autoreload": reloader and (reloader.enabled, reloader.check_all, *reloader.modules),
        "aliases": repr(shell.alias_manager.aliases),
        **{
            (section, name): repr(value)
            for configuration in configurations
            for section, values in configuration.items()
            if isinstance(values, dict)
            for name, value in values.items()
        },
        **_describe_callbacks(shell),
    }


def read_interpreter_settings() -> Items:
    """Describe the settings among the data of the standard library that the watch leaves out."""
    hooks = [*copyreg.dispatch_table.values(), *sys.meta_path, *sys.path_hooks]
    return {
        "arguments": tuple(sys.argv),
        "temporary directory": tempfile.tempdir,
        "collection thresholds": gc.get_threshold(),
        "hooks": tuple(hook for hook in hooks if find_defining_package(hook) == "__main__"),
    }


def _describe_callbacks(shell: Any) -> Items:
    groups = {
        "ast": shell.ast_transformers,
        "source": shell.input_transformers_post,
        **shell.events.callbacks,
    }
    groups |= {kind: magics.values() for kind, magics in shell.magics_manager.magics.items()}
    items: Items = {}
    for name, callbacks in groups.items():
        if descriptions := [_describe_callback(item) for item in callbacks if not _is_automatic(item)]:
            items["callbacks", name] = tuple(descriptions)
    figure_keywords = {}
    for mime_type, formatter in shell.display_formatter.formatters.items():
        printers = {(cls.__module__, cls.__name__): item for cls, item in formatter.type_printers.items()}
        for class_name, printer in (printers | formatter.deferred_printers).items():
            if isinstance(printer, functools.partial):
                items[mime_type, class_name] = _describe_callback(printer), repr(printer.keywords)
                if class_name == _FIGURE_CLASS_NAME and _is_automatic(printer):
                    figure_keywords[mime_type, class_name] = printer.keywords
            elif not _is_automatic(printer):
                items[mime_type, class_name] = _describe_callback(printer)
    if _matches_figure_configuration(shell, list(figure_keywords.values())):
        return {key: item for key, item in items.items() if key not in figure_keywords}
    return items


def _matches_figure_configuration(shell: Any, keywords: list[dict[str, Any]]) -> bool:
    """Return whether `keywords` are those of the printers that loading the inline backend registers."""
    section: dict[str, Any] = dict.get(shell.config, "InlineBackend", {})
    formats = section.get("figure_format") or section.get("figure_formats", "png")
    options = section.get("print_figure_kwargs", {"bbox_inches": "tight"})
    if not isinstance(formats, str | list | tuple | set) or not isinstance(options, dict):
        return False  # A profile can assign a LazyConfigValue.
    names = [formats] if isinstance(formats, str) else map(str, formats)
    expected = [_FORMAT_KEYWORDS.get(name, {"fmt": name, "base64": True}) | options for name in names]
    return set(map(repr, keywords)) == set(map(repr, expected))


def _describe_callback(callback: Any) -> object:
    """Return a library's callback by name, and the user's as it is."""
    module_name = _get_module_name(callback)
    return callback if is_user_module(module_name) else f"{module_name}.{getattr(callback, '__name__', '')}"


def _is_automatic(callback: Any) -> bool:
    return get_package(_get_module_name(callback)) in _AUTOMATIC_PACKAGES


def _get_module_name(callback: Any) -> str:
    # Any other attribute of a lazy magic would import its module.
    function = callback.func if isinstance(callback, functools.partial) else callback
    return str(getattr(function, "__module__", "IPython"))
