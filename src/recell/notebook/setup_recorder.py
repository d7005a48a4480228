"""Recording the imports and setup statements of one cell."""

import ast
import sys
from collections.abc import Iterable

from recell.fingerprint.variables import serialize_variables
from recell.formats.digest import hash_parts
from recell.formats.errors import SerializationError
from recell.notebook.access_tracker import AccessTracker
from recell.notebook.live_variables import LiveVariables
from recell.notebook.local_modules import hash_local_module, parse_local_module
from recell.notebook.packed_values import pack_values
from recell.notebook.records import SetupAction
from recell.notebook.setup_statements import SetupClassifier, SetupScope


class SetupRecorder:
    """`actions` repeat the cell's setup. `settings` has a digest of all setup so far, per scope."""

    def __init__(self, variables: LiveVariables, tracker: AccessTracker, code: bytes) -> None:
        self.actions: list[SetupAction] = []
        self.settings: dict[str, bytes] = {}
        self.volatile_reasons: list[str] = []
        self._variables = variables
        self._tracker = tracker
        self._code = code
        self._classifier = SetupClassifier(variables.namespace.get)

    def record_imports(self, module_names: Iterable[str]) -> None:
        """Add those of `module_names` that are imported by now."""
        for name in module_names:
            if name in sys.modules and name != "__main__" and SetupAction(name) not in self.actions:
                self.actions.append(SetupAction(name))

    def record_statement(self, statement: ast.stmt) -> None:
        scope, is_repeatable = self._classifier.classify_statement(statement)
        if scope is None:
            return
        source = ast.unparse(statement)
        try:
            action = self._create_action(statement, source)
        except SerializationError:
            action, is_repeatable = SetupAction(statement=source), False
        if is_repeatable:
            self.actions.append(action)
        else:
            self.record_unrestorable_change(f"changed library state in `{source.splitlines()[0]}`")
        self._extend_digest(scope, source.encode(), action.arguments)

    def record_local_modules(self, module_names: Iterable[str]) -> None:
        """Make later cells depend on those of `module_names` that configure a library when imported."""
        for name in sorted(module_names):
            if name in sys.modules and (tree := parse_local_module(name)):
                classifier = SetupClassifier(vars(sys.modules[name]).get)
                for scope in {classifier.classify_statement(statement)[0] for statement in tree.body}:
                    if scope is not None:
                        self._extend_digest(scope, hash_local_module(name))

    def record_unrestorable_change(self, reason: str) -> None:
        """Make the cell volatile, and every later cell depend on all that it has read."""
        read_variables = filter(None, map(self._variables.state.get_variable, sorted(self._tracker.reads)))
        digests = (variable.digest for variable in read_variables if not variable.error)
        self._extend_digest(SetupScope.PROCESS, self._code, *digests)
        self.volatile_reasons.append(reason)

    def _extend_digest(self, scope: SetupScope, *parts: bytes) -> None:
        previous = (self._variables.state.settings | self.settings).get(scope.value, b"")
        self.settings[scope.value] = hash_parts(previous, *parts)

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
            global_names |= serialize_variables(arguments, namespace).global_names
            names |= global_names
        return SetupAction("", source, pack_values(arguments, namespace), tuple(sorted(global_names)))


def _find_loaded_names(tree: ast.AST) -> set[str]:
    return {
        node.id for node in ast.walk(tree) if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Load)
    }
