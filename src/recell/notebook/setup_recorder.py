"""Recording how one cell changed libraries: its imports, setup statements and observed changes."""

import ast
import itertools
import os
import sys
from collections.abc import Callable, Iterable

from recell.fingerprint.environment import get_environment, get_providers
from recell.fingerprint.library_objects import get_holder_key
from recell.fingerprint.modules import is_local_module
from recell.fingerprint.variables import serialize_variables
from recell.formats.digest import DIGEST_SIZE, hash_parts
from recell.formats.errors import SerializationError
from recell.formats.module_names import get_package
from recell.formats.trace import Observation, ObservationKind, compute_variant
from recell.notebook.access_tracker import AccessTracker
from recell.notebook.library_patches import create_patch
from recell.notebook.library_tracker import LibraryTracker
from recell.notebook.live_variables import LiveVariables
from recell.notebook.local_modules import hash_local_module
from recell.notebook.packed_values import pack_values
from recell.notebook.process_settings import encode_variables, may_contain_secret
from recell.notebook.records import SetupAction
from recell.notebook.replaced_variables import ReplacedVariable, describe_replacement
from recell.notebook.setup_statements import PLOT_PACKAGES, SetupClassifier, SetupScope
from recell.tracing.library_state.packages import ENGINE_PACKAGES, SELF_CONTAINED_PACKAGES, is_audited
from recell.tracing.library_state.sections import Change
from recell.tracing.library_state.setter_calls import read_standard_library_settings, read_warning_filters
from recell.tracing.library_state.watch import IMPORT_EPOCH
from recell.tracing.options.stores import OPTION_STORES

# A patch is part of its cell's record, which every run loads. A larger change is restored by a replay.
MAX_PATCH_SIZE = 2**20

# Configuring one of these affects only the cells that use it.
_ISOLATED_PACKAGES = (
    SELF_CONTAINED_PACKAGES - sys.stdlib_module_names - ENGINE_PACKAGES - {"pylab", "threadpoolctl"}
)
# The audited packages whose setters change nothing that is exempt from observation.
_OBSERVED_PACKAGES = OPTION_STORES.keys() - {"matplotlib"}
_CONTENT_KINDS = (ObservationKind.FILE, ObservationKind.ENVIRONMENT_VARIABLE, ObservationKind.URL)


def get_library_setting(name: str) -> str:
    """Return the setting that identifies the state of the package or distribution `name`."""
    if name == "_warnings":
        return SetupScope.WARNINGS.value
    if name in sys.stdlib_module_names or name == "IPython":
        return SetupScope.PROCESS.value
    return (
        SetupScope.PLOTS.value if name in PLOT_PACKAGES else f"state of {min(get_providers(name) or [name])}"
    )


class SetupRecorder:
    """`actions` repeat the cell's setup. `settings` has a digest of all setup so far, per scope.

    `statements` are the top-level statements that were started. `holder_keys` mark the variables that hold
    an object that changed.
    """

    def __init__(
        self, variables: LiveVariables, libraries: LibraryTracker, tracker: AccessTracker, code: bytes
    ) -> None:
        self.actions: list[SetupAction] = []
        self.settings: dict[str, bytes] = {}
        self.statements: list[ast.stmt] = []
        self.replaced_variables: dict[ReplacedVariable, None] = {}
        self.holder_keys: set[str] = set()
        self.volatile_reasons: list[str] = []
        self._variables = variables
        self._libraries = libraries
        self._tracker = tracker
        self._code = code
        self._classifier = SetupClassifier(variables.namespace.get)
        earlier_epochs = {action.epoch for action in variables.state.setup}
        epochs = (hash_parts(code, b"%d" % count)[:8] for count in itertools.count())
        self._epoch = next(epoch for epoch in epochs if epoch not in earlier_epochs)
        # The number of actions before the first statement that could call an unaudited package.
        self._leading_import_count: int | None = None
        # Whether the uncommitted changes are those of the running statement alone.
        self._is_statement_isolated = False
        self._replayed_packages: set[str] = set()
        self._input_dependent_settings: set[str] = set()

    def record_imports(self, module_names: Iterable[str]) -> None:
        """Add those of `module_names` that are imported by now."""
        for name in module_names:
            is_recorded = any(action.module == name and not action.accessors for action in self.actions)
            if name in sys.modules and name != "__main__" and not is_recorded:
                assigned_names = sorted({variable.name for variable in self.replaced_variables})
                self.actions.append(SetupAction(name, environment=encode_variables(assigned_names)))

    def record_assignment(self, name: str) -> None:
        """Is called before the cell sets or deletes the environment variable `name`."""
        imports = (action.module for action in (*self._variables.state.setup, *self.actions))
        self.replaced_variables[describe_replacement(name, imports)] = None

    def record_accessors(self, module_name: str, accessors: list[str]) -> None:
        self.actions.append(SetupAction(module_name, accessors=tuple(sorted(accessors))))

    def prepare_statement(self, statement: ast.stmt) -> None:
        self.statements.append(statement)
        if not (
            self._leading_import_count is not None
            or isinstance(statement, ast.Import | ast.ImportFrom)
            or all(map(is_audited, self._libraries.watch.list_packages()))
        ):
            self._leading_import_count = len(self.actions)
        self._is_statement_isolated = self._classifier.classify_statement(statement)[0] is not None
        if self._is_statement_isolated:
            self.commit_changes()

    def record_statement(self, statement: ast.stmt) -> None:
        scope, is_repeatable = self._classifier.classify_statement(statement)
        if scope is None or not (is_repeatable or self._may_escape_observation(statement)):
            return
        source = ast.unparse(statement)
        try:
            action = self._create_action(statement, source)
        except SerializationError:
            if not self._may_escape_observation(statement):
                return
            action, is_repeatable = SetupAction(statement=source), False
        if "atexit" in self._classifier.list_configured_packages(statement):
            self._libraries.exit_handler_names.update(action.global_names)
        settings = self._find_library_settings(statement, action) or {scope.value}
        for setting in settings:
            self._extend_digest(setting, source.encode(), action.arguments)
        if is_repeatable:
            self.actions.append(action)
        else:
            self.record_unrestorable_change(f"changed library state in `{source.splitlines()[0]}`")
        changes = (
            self._libraries.watch.find_changes() if is_repeatable and self._is_statement_isolated else []
        )
        can_read_inputs = bool(action.global_names) or _can_read_inputs(statement)
        self._commit_repeated_changes(
            changes, self._epoch, can_read_inputs, source.encode(), action.arguments
        )
        if can_read_inputs and not changes:
            self._input_dependent_settings |= settings

    def record_unrestorable_change(self, reason: str) -> None:
        """Make the cell volatile, and every later cell depend on all that it has read."""
        read_variables = filter(None, map(self._variables.state.get_variable, sorted(self._tracker.reads)))
        digests = (variable.digest for variable in read_variables if not variable.error)
        self._extend_digest(SetupScope.PROCESS.value, self._code, *digests)
        self._input_dependent_settings.add(SetupScope.PROCESS.value)
        self.volatile_reasons.append(reason)

    def commit_changes(self, packages: Iterable[str] | None = None) -> None:
        """Record the uncommitted changes to library state by value, or else as needing a replay."""
        if not (changes := self._libraries.watch.find_changes(packages)):
            return
        packages = tuple(sorted({change.node.package for change in changes}))
        patch = create_patch(changes, self._libraries.history, self._variables.namespace.globals)
        self._commit_to_history(changes, self._epoch)
        if patch is None or len(patch.packed) > MAX_PATCH_SIZE or may_contain_secret(patch.packed):
            self._replayed_packages.update(packages)
        else:
            self.actions.append(SetupAction("", "", *patch, self._epoch, packages))
        self.extend_library_digests(packages, patch.packed if patch else _identify_unsaved_changes(changes))

    def commit_import(self, module_name: str, changes: list[Change]) -> None:
        if is_local_module(module_name):
            self._commit_repeated_changes(changes, IMPORT_EPOCH, True, hash_local_module(module_name))
        else:
            self.record_imports([module_name])
            identity = repr((module_name, get_environment([module_name]))).encode()
            self._commit_repeated_changes(changes, IMPORT_EPOCH, False, identity)

    def complete_actions(
        self, called_modules: set[str], is_opaque: Callable[[str], bool], has_unsaved_values: bool
    ) -> None:
        """Replace the actions by a replay of the cell if they cannot restore its changes.

        The cell may have run code of `called_modules`. `is_opaque` classifies local packages.
        """
        called_packages = self._libraries.find_unaudited_packages(called_modules)
        opaque_packages = {
            package
            for package in called_packages
            if self._libraries.watch.is_opaque(package) or is_opaque(package)
        } | (called_modules & {"ctypes"})
        self.extend_library_digests(opaque_packages, os.urandom(DIGEST_SIZE))
        if has_unsaved_values:  # A patch would hold copies of what they share with a library.
            patched_packages = (item.packages for item in self.actions if not item.statement)
            self._replayed_packages |= called_packages & set().union(*patched_packages)
        if not (opaque_packages or self._replayed_packages):
            return
        leading_actions = self.actions[: self._leading_import_count]
        count = len(list(itertools.takewhile(lambda action: action.module, leading_actions)))
        packages = called_packages.union(
            opaque_packages, self._replayed_packages, *(item.packages for item in self.actions)
        )
        replay = SetupAction(epoch=self._epoch, packages=tuple(sorted(packages)), replay_id=os.urandom(8))
        self.actions[count:] = [replay, *(action for action in self.actions[count:] if action.module)]

    def add_inputs(self, observations: Iterable[Observation]) -> None:
        """Let the cell's `observations` identify the setup that may have read them."""
        inputs = [item for item in observations if item.kind in _CONTENT_KINDS]
        for setting in self._input_dependent_settings:
            self._extend_digest(setting, compute_variant(inputs))

    def _may_escape_observation(self, statement: ast.stmt) -> bool:
        """Return whether the setup `statement` can change unwatched state, such as filters or a backend."""
        packages = self._classifier.list_configured_packages(statement) - _OBSERVED_PACKAGES
        return any(is_audited(package) or is_local_module(package) for package in packages)

    def _find_library_settings(self, statement: ast.stmt, action: SetupAction) -> set[str]:
        """Return the settings of the libraries that `statement` configures, unless it may affect others."""
        packages = self._classifier.list_configured_packages(statement)
        is_assignment = isinstance(statement, ast.Assign) and not isinstance(statement.targets[0], ast.Name)
        if any(map(is_local_module, action.packages)) or not packages.isdisjoint(ENGINE_PACKAGES):
            return set()
        is_isolated = is_assignment or (packages <= _ISOLATED_PACKAGES and not action.global_names)
        return set(map(get_library_setting, packages)) if is_isolated else set()

    def _commit_repeated_changes(
        self, changes: list[Change], epoch: bytes, can_read_inputs: bool, *identity: bytes
    ) -> None:
        """Commit the `changes` of a statement or import, whose code and arguments are `identity`."""
        packages = {change.node.package for change in changes}
        if changes and can_read_inputs:
            if patch := create_patch(changes, self._libraries.history, self._variables.namespace.globals):
                identity = (patch.packed,)
            else:
                self._input_dependent_settings.update(map(get_library_setting, packages))
        self.extend_library_digests(packages, *identity)
        self._commit_to_history(changes, epoch)

    def _commit_to_history(self, changes: list[Change], epoch: bytes) -> None:
        history = self._libraries.history
        history.commit_changes(changes, epoch)
        self.holder_keys.update(map(get_holder_key, history.list_enclosing_addresses(changes)))

    def extend_library_digests(self, packages: Iterable[str], *parts: bytes) -> None:
        for setting in set(map(get_library_setting, packages)):
            self._extend_digest(setting, *parts)

    def _extend_digest(self, setting: str, *parts: bytes) -> None:
        previous = (self._variables.state.settings | self.settings).get(setting, b"")
        self.settings[setting] = hash_parts(previous, *parts)

    def _create_action(self, statement: ast.stmt, source: str) -> SetupAction:
        """Return `statement` with the present values of the variables that it and its functions name."""
        namespace, present = self._variables.namespace.globals, self._variables.collect_namespace_values()
        accessed_names = present.keys() & (self._tracker.reads | self._tracker.writes)
        names, previous_count = _find_loaded_names(statement), -1
        functions = [node for node in ast.walk(statement) if isinstance(node, ast.FunctionDef | ast.Lambda)]
        global_names = {name for function in functions for name in _find_loaded_names(function)}
        while len(names) > previous_count:
            previous_count = len(names)
            arguments = {name: present[name] for name in sorted(names & accessed_names)}
            serialized = serialize_variables(arguments, namespace)
            global_names |= serialized.global_names
            names |= global_names
        packages = tuple(sorted(set(map(get_package, serialized.modules)) | {"IPython"}))
        packed = pack_values(arguments, namespace)
        return SetupAction("", source, packed, tuple(sorted(global_names)), self._epoch, packages)


def _identify_unsaved_changes(changes: list[Change]) -> bytes:
    """Return random bytes, unless the items of `changes` describe them completely."""
    probes = (read_standard_library_settings, read_warning_filters)
    is_described = all(any(change.node.value is probe for probe in probes) for change in changes)
    return (
        repr([change.new_items for change in changes]).encode() if is_described else os.urandom(DIGEST_SIZE)
    )


def _find_loaded_names(tree: ast.AST) -> set[str]:
    return {
        node.id for node in ast.walk(tree) if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Load)
    }


def _can_read_inputs(statement: ast.stmt) -> bool:
    """Return whether the setup `statement` computes an argument, or names a file or the environment."""
    for node in ast.walk(statement):
        match node:
            case ast.Name("environ") | ast.Attribute(attr="environ"):
                return True
            case ast.Constant(str(text)) if os.path.isfile(text):
                return True
            case ast.Call(_, arguments, keywords):
                operands: list[ast.AST] = [*arguments, *keywords]
            case ast.Assign([ast.Attribute() | ast.Subscript()], value) | ast.If(value) | ast.For(iter=value):
                operands = [value]
            case _:
                continue
        if any(isinstance(item, ast.Call) for operand in operands for item in ast.walk(operand)):
            return True
    return False
