"""Encoding of modules, and of the globals and imports that a function reaches."""

import ast
import builtins
import contextlib
import gc
import importlib
import importlib.machinery
import importlib.util
import re
import sys
import types
from collections.abc import Iterable, Set
from typing import Any

import msgspec

from recell.fingerprint.atoms import ATOM_ENCODERS
from recell.fingerprint.code_analysis import (
    SUBCLASSES,
    AttributePath,
    Import,
    analyze_code,
    list_global_names,
)
from recell.fingerprint.context import EncodingContext
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.environment import is_library_path
from recell.fingerprint.files import reduce_path
from recell.fingerprint.late_modules import find_late_modules, resolve_statement
from recell.fingerprint.late_references import find_used_names
from recell.fingerprint.library_references import (
    capture_accessors,
    find_submodules,
    require_libraries,
)
from recell.fingerprint.local_references import (
    get_extension_path,
    hash_definition,
    reduce_extension_reference,
    reduce_local_reference,
    select_first,
)
from recell.fingerprint.locators import find_global_locator
from recell.fingerprint.modules import (
    MAIN_MODULE,
    ModuleSnapshot,
    is_local_module,
    is_user_module,
    record_preimport,
)
from recell.fingerprint.preimport_variables import record_variables
from recell.fingerprint.quoted_functions import find_called_names
from recell.fingerprint.registry import Reduction, Sharing, make_call, register_reducer
from recell.fingerprint.scope_decoding import create_scope, evaluate_global, get_namespace, retain_subclasses
from recell.fingerprint.task_patches import extend_module_path, find_colormaps, register_colormap
from recell.fingerprint.used_parts import CalledFunction
from recell.formats.errors import SerializationError
from recell.formats.module_names import get_package

_SHELL_NAMES = re.compile(r"In|Out|exit|quit|get_ipython|_+|_i+|_i?\d+|_[iod]h|_exit_code")
_IMPORT_SYSTEM_NAMES = re.compile(r"__(builtins?|cached|file|loader|name|path|spec|warningregistry)__")
_MISSING = object()


def get_scope(function_globals: dict[str, Any], encoder: Encoder) -> object:
    """Return an object that decodes to the globals dict, or the module, for a function."""
    if function_globals is encoder.context.namespace:
        return make_call(get_namespace)
    module = _find_owner(function_globals)
    if module is not None and not _is_encoded_by_value(module, encoder):
        return make_call(importlib.import_module, module.__name__)
    return encoder.context.scopes.setdefault(id(function_globals), _Scope(function_globals))


def list_scopes(encoder: Encoder) -> list[dict[str, Any]]:
    """Return the globals of the named modules whose functions `encoder` has encoded by value."""
    scopes = [scope.variables for scope in encoder.context.scopes.values() if type(scope) is _Scope]
    return [scope for scope in scopes if "__name__" in scope]


def capture_references(function: types.FunctionType, encoder: Encoder) -> None:
    """Make the payload, or its findings, cover everything that the code of `function` names."""
    scope, findings = function.__globals__, encoder.findings
    if encoder.context.omits_globals:
        return
    module = _find_owner(scope)
    is_notebook_function = scope is encoder.context.namespace
    if module is not None and not is_notebook_function and not _is_encoded_by_value(module, encoder):
        findings.modules.add(module.__name__)
        if is_local_module(module.__name__):
            encoder.defer_statement(id(function), make_call(bytes, hash_definition(function, encoder)))
        return
    references = analyze_code(function.__code__)
    if is_notebook_function:
        findings.global_names |= list_global_names(function)
        findings.modules.update(item.module_name for item in references.imports if not item.level)
        return
    findings.functions.append(function)
    if references.lists_subclasses() and SUBCLASSES not in findings.global_names:
        findings.global_names.add(SUBCLASSES)
        for cls in findings.classes:
            capture_subclasses(cls, encoder)
    for name in sorted(encoder.context.shadowing_names):
        if callable(scope.get(name)):
            _capture_global(scope, name, [()], encoder)
    findings.has_mutable_code_state |= references.writes_outer_state or references.reads_all_globals
    for name in sorted(references.global_names - {"__name__", "__builtins__"}):
        if locator := find_global_locator(function, name, encoder):
            assignment = make_call(setattr, get_scope(scope, encoder), name, locator)
            encoder.defer_statement((id(scope), name, locator), assignment)
        elif not _capture_used_parts(function, name, encoder):
            _capture_global(scope, name, references.attribute_paths.get(name, [()]), encoder)
    for name in sorted(_find_quoted_names(function)):
        _capture_global(scope, name, [()], encoder)
    if references.reads_all_globals:
        _capture_all_globals(scope, encoder)
    for statement in references.imports:
        known_variables = encoder.context.assigned_variables
        variables = {""} if known_variables is None else references.assigned_variables | known_variables
        resolved = resolve_statement(statement, dict.get(scope, "__package__"))
        directories, names, codes = find_late_modules(resolved, variables) if variables else ([], [], [])
        if directories and statement.level:
            _capture_global(scope, "__package__", [()], encoder)
        if directories and known_variables is not None:
            task_codes = encoder.context.task_codes
            used_names = (
                find_used_names(codes, task_codes, names) if function.__code__ in task_codes else None
            )
            _capture_loaded_modules(sorted(sys.modules.keys() & names), used_names, encoder)
        findings.has_late_imports |= bool(directories)
        for directory in directories:
            encoder.defer_statement(
                (extend_module_path, directory), make_call(extend_module_path, reduce_path(directory))
            )
        if not directories:
            _capture_import(statement, scope, encoder)
    capture_accessors(references, encoder)
    for name, colormap in find_colormaps(function).items():
        encoder.defer_statement((register_colormap, name), make_call(register_colormap, name, colormap))


def capture_subclasses(cls: type, encoder: Encoder) -> None:
    """Make the payload cover the subclasses of `cls`, if some of its code calls `__subclasses__`.

    The digest of a local module leaves out those of the notebook, which are variables.
    """
    if SUBCLASSES in encoder.findings.global_names and encoder.context.namespace is None:
        is_covered = is_local_module if encoder.context.is_digest_only else is_user_module
        candidates: list[type] = type.__subclasses__(cls)
        subclasses = tuple(item for item in candidates if is_covered(str(item.__module__)))
        encoder.defer_statement((SUBCLASSES, id(cls)), make_call(retain_subclasses, cls, subclasses))


def _find_quoted_names(function: types.FunctionType) -> set[str]:
    """Return the globals named by the strings, or containers of strings, that `function` holds or reads."""
    scope, references = function.__globals__, analyze_code(function.__code__)
    values = [scope.get(name) for name in references.global_names]
    values += references.constants
    values += [*(function.__defaults__ or ()), function.__kwdefaults__]
    values += gc.get_referents(*function.__closure__ or ())
    for value in values.copy():
        if type(value) in (dict, list, tuple):
            values += gc.get_referents(value)
    text = " ".join(item for item in values if type(item) is str and "@" in item)
    names = find_called_names(values, scope)
    return names.union(re.findall(r"@(\w+)", text) if references.has_query() else ())


class _Scope(msgspec.Struct):
    """Stands for the module that is rebuilt from some of the globals in `variables`."""

    variables: dict[str, Any]


@register_reducer(_Scope)
def _reduce_scope(scope: _Scope, encoder: Encoder) -> Reduction:
    name = str(scope.variables.get("__name__"))
    is_importable = scope.variables.get("__recell_importable__", False) if name != MAIN_MODULE else True
    is_importable = is_importable or _find_owner(scope.variables) is not None
    if is_importable:
        encoder.findings.modules.add(name)
    return Reduction(
        create_scope, (name, is_importable, "__path__" in scope.variables), sharing=Sharing.PRESERVED
    )


@register_reducer(types.ModuleType, subclasses=True)
def _reduce_module(module: types.ModuleType, encoder: Encoder) -> Reduction:
    if _is_encoded_by_value(module, encoder):
        if vars(module) is encoder.context.namespace:
            raise SerializationError("Cannot serialize the notebook's own module")
        _capture_all_globals(vars(module), encoder)
        return make_call(select_first, get_scope(vars(module), encoder))
    name = module.__name__
    encoder.findings.modules.add(name)
    encoder.findings.module_objects.add(name)
    reference = make_call(importlib.import_module, name)
    if not is_local_module(name):
        return reference
    return reduce_extension_reference(name, reference) or reduce_local_reference(module, reference, encoder)


def _find_owner(scope: dict[str, Any]) -> types.ModuleType | None:
    module = sys.modules.get(scope.get("__name__", ""))
    return module if getattr(module, "__dict__", None) is scope else None


def _is_encoded_by_value(module: types.ModuleType, encoder: Encoder) -> bool:
    name = module.__name__
    if name == MAIN_MODULE or type(module) is ModuleSnapshot or name not in sys.modules:
        return True
    if sys.modules[name] is not module and _has_local_source(module):
        return True  # Its name now leads to another module.
    return encoder.context.namespace is None and is_local_module(name) and not get_extension_path(module)


def _has_local_source(module: types.ModuleType) -> bool:
    path = object.__getattribute__(module, "__dict__").get("__file__")
    return isinstance(path, str) and path.endswith(".py") and not is_library_path(path)


def _capture_global(
    scope: dict[str, Any], name: str, paths: Iterable[AttributePath], encoder: Encoder
) -> None:
    """Bind `scope[name]` in the rebuilt scope. Of a module, only the attributes on `paths` are needed."""
    value = scope.get(name, _MISSING)
    # IPython shadows `open` with a wrapper that protects the kernel's standard streams.
    if value is _MISSING or (name == "open" and getattr(value, "__wrapped__", None) is builtins.open):
        return
    module_name = scope.get("__name__")
    if isinstance(value, types.ModuleType) and _is_encoded_by_value(value, encoder):
        _capture_attributes(value, paths, encoder)
        value = get_scope(vars(value), encoder)
    elif isinstance(value, types.ModuleType):
        for path in sorted(paths):
            require_libraries(find_submodules(value, path), encoder)
    else:
        if module_name != MAIN_MODULE and "__file__" in scope and not _is_serializable(value, encoder):
            value = _reduce_to_source(scope, name, encoder)
        encoder.findings.global_values[name if module_name == MAIN_MODULE else f"{module_name}.{name}"] = (
            value
        )
    encoder.defer_statement(
        (id(scope), name), make_call(setattr, get_scope(scope, encoder), name, value), f"the global {name!r}"
    )


def _capture_used_parts(function: types.FunctionType, name: str, encoder: Encoder) -> bool:
    """Cover what `function` observes of its global `name`. Return False if that is all of it."""
    scope, selector = function.__globals__, encoder.context.selector
    if selector is None or (value := scope.get(name, _MISSING)) is _MISSING:
        return False
    if (parts := selector.select_global(function, name, value)) is value:
        return False
    # Each function may select other entries, but all that only call `value` share one statement.
    key = (id(scope), name) if type(parts) is CalledFunction else (id(scope), name, function)
    assignment = make_call(setattr, get_scope(scope, encoder), name, parts)
    encoder.defer_statement((CalledFunction, key), assignment)
    return True


def _capture_attributes(module: types.ModuleType, paths: Iterable[AttributePath], encoder: Encoder) -> None:
    for path in sorted(paths):
        if path and path[0] in vars(module):
            _capture_global(vars(module), path[0], [path[1:]], encoder)
        else:
            _capture_all_globals(vars(module), encoder)


def _capture_all_globals(scope: dict[str, Any], encoder: Encoder) -> None:
    """Capture a scope that is read dynamically. Reading a variable that is left out raises NameError."""
    if id(scope) in encoder.findings.complete_scope_ids:
        return
    encoder.findings.complete_scope_ids.add(id(scope))
    is_notebook = scope.get("__name__") == MAIN_MODULE
    for name in sorted(scope):
        if _IMPORT_SYSTEM_NAMES.fullmatch(name) or name.startswith("__recell"):
            continue
        if not is_notebook or (not _SHELL_NAMES.fullmatch(name) and _is_serializable(scope[name], encoder)):
            _capture_global(scope, name, [()], encoder)


def _is_serializable(value: object, encoder: Encoder) -> bool:
    if type(value) in ATOM_ENCODERS:
        return True
    if isinstance(value, type | types.FunctionType) and value.__module__ != MAIN_MODULE:
        return True
    probes = encoder.context.probes
    if id(value) not in probes:
        probes[id(value)] = (True, value)
        try:
            encoder.create_sibling(EncodingContext(is_digest_only=True, probes=probes)).encode(value)
        except SerializationError:
            probes[id(value)] = (False, value)
    return probes[id(value)][0]


def _reduce_to_source(scope: dict[str, Any], name: str, encoder: Encoder) -> Reduction:
    """Rebuild `scope[name]` from its module's source. The module's other globals join the identity."""
    _capture_all_globals(scope, encoder)
    with open(scope["__file__"], "rb") as file:
        source = ast.unparse(ast.parse(file.read()))
    references = analyze_code(compile(source, scope["__file__"], "exec"))
    for statement in references.imports:
        _capture_import(statement, scope, encoder)
    if "__file__" in references.global_names:
        _capture_global(scope, "__file__", [()], encoder)
    encoder.findings.has_mutable_code_state = True
    return make_call(evaluate_global, get_scope(scope, encoder), scope.get("__package__"), source, name)


def _capture_import(statement: Import, scope: dict[str, Any], encoder: Encoder) -> None:
    """Cover an import statement in a function body. A local module is imported now and shipped."""
    name = statement.module_name
    try:
        if statement.level:
            _capture_global(scope, "__package__", [()], encoder)
            name = importlib.util.resolve_name("." * statement.level + name, scope.get("__package__"))
        if not is_local_module(name):
            encoder.findings.modules.add(name)
            return
        _preimport_module(name, statement.imported_names)
    except Exception:
        # The statement may never run. If it does, it fails in the task, where its reads are observed.
        return
    module = sys.modules[name]
    if not _is_encoded_by_value(module, encoder):
        encoder.defer_statement(name, make_call(select_first, module))
        return
    _capture_attributes(module, [(item,) for item in statement.imported_names] or [()], encoder)
    while "." in name:
        name, _, child_name = name.rpartition(".")
        if statement.imported_names:
            _capture_global(vars(sys.modules[name]), child_name, [], encoder)
        else:
            _capture_all_globals(vars(sys.modules[name]), encoder)


def _capture_loaded_modules(names: list[str], used_names: Set[str] | None, encoder: Encoder) -> None:
    """Capture `used_names` of the modules `names`, which the client may have changed, or all for None."""
    for name in names:
        scope = vars(module := sys.modules[name])
        if used_names is None or "__getattr__" in scope or not _is_encoded_by_value(module, encoder):
            _capture_import(Import(name, (), 0), scope, encoder)
            continue
        encoder.defer_statement(name, make_call(select_first, get_scope(scope, encoder)))
        for key in sorted(scope.keys() & used_names):
            if isinstance(value := scope[key], types.ModuleType) and is_local_module(value.__name__):
                is_loaded = sys.modules.get(value.__name__) is value
                names += {value.__name__}.difference(names) if is_loaded else ()
                _capture_global(scope, key, [] if is_loaded else [()], encoder)
            elif not _IMPORT_SYSTEM_NAMES.fullmatch(key):
                _capture_global(scope, key, [()], encoder)


def _preimport_module(name: str, imported_names: tuple[str, ...]) -> None:
    names = {get_package(name), name, *(f"{name}.{item}" for item in imported_names)}
    new_names = [item for item in sorted(names) if item not in sys.modules]
    earlier_names = set(sys.modules) if new_names else sys.modules.keys()
    with record_variables(Import(name, imported_names, 0)) if new_names else contextlib.nullcontext():
        __import__(name, fromlist=imported_names)
    for item in new_names:
        if path := getattr(sys.modules.get(item), "__file__", None):
            record_preimport(item, path, sorted(filter(is_local_module, set(sys.modules) - earlier_names)))
