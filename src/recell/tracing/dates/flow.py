"""Decides from a syntax tree whether code computes with a reading of the clock, or only stamps with it.

A stamp is a reading that is printed, logged, drawn as a label, stored as text in a dataset's attributes, or
subtracted from another reading. The analysis follows the value through formatting, containers, variables and
the tree's own functions. Whatever it cannot follow is a computation, so an unknown construct costs a rerun
and never gives a stale answer.

A timestamp, which is text with the time of day, may also be written into a file or returned by a task. It
differs at every reading, so a daily execution would not reproduce it either.

`time.time()` may also be stored, shifted, and compared with another such reading. It computes once an age or
the time of a file is subtracted from it.
"""

import ast
import enum
from collections.abc import Container, Iterable
from typing import NamedTuple

from recell.tracing.dates import time_of_day, timestamps
from recell.tracing.dates.callees import list_callees
from recell.tracing.dates.scopes import SyntaxIndex, get_callee_name, map_arguments, pair_items

# In seconds. A smaller number is the initial value of a timer, such as 0.
MIN_AGE = 60

_LOG_METHODS = {"debug", "info", "warning", "warn", "error", "exception", "critical"}
_STREAMS = {"sys.stdout", "sys.stderr", "tqdm", "tqdm.tqdm"}
# By method of logging, matplotlib or tqdm that shows text: its least number of positional arguments.
_TEXT_METHODS = {
    **dict.fromkeys(("annotate", "set_description", "set_postfix_str", "set_title", "suptitle", "title"), 0),
    **{"log": 2, "figtext": 3, "text": 3},
}
_FORMATTERS = {
    "HTML",
    "Markdown",
    "asctime",
    "ctime",
    "format",
    "isoformat",
    "join",
    "repr",
    "str",
    "strftime",
}
_INSERTION_METHODS = {"append", "extend", "update"}
_CONVERTERS = {"dict", "float", "int", "round"}
_DATE_CONVERTERS = {
    *("Timestamp", "ctime", "fromtimestamp", "gmtime", "localtime", "to_datetime", "utcfromtimestamp")
}
_CLOCK_METHODS = {"now", "utcnow"}
_NUMBER_FUNCTIONS = {"abs", "max", "min"}
_TIMER_FUNCTIONS = {"monotonic", "perf_counter", "time"}
_ATTRIBUTE_SETTERS = {"assign_attrs", "setncattr", "setncatts"}
# netCDF4 stores a Python attribute as a file attribute. These are the names that CF, ACDD and CMIP define.
_STAMP_ATTRIBUTES = {"attrs", "creation_date", "date_created", "history"}


class Form(enum.Enum):
    """What an expression holds of a reading."""

    TIMER = enum.auto()  # the result of `time.time()`
    UNRESOLVED_TIMER = enum.auto()  # as TIMER, with a use that its own cell does not show to be harmless
    READING = enum.auto()  # the unchanged date with the time of day
    PART = enum.auto()  # the date alone, a field, a conversion, or a container that has it
    TEXT = enum.auto()  # a string, or a container that has only strings of it
    TIMESTAMP = enum.auto()  # as TEXT, and each string has the time of day

    @property
    def is_text(self) -> bool:
        return self in (Form.TEXT, Form.TIMESTAMP)


class TreeKind(enum.Enum):
    """What a syntax tree has of the code that binds and uses its global variables."""

    CELL = enum.auto()  # an unknown part
    MODULE = enum.auto()  # the bindings
    NOTEBOOK = enum.auto()  # all of it


class _ComputationFound(Exception):
    """Ends the analysis of one use."""


class Verdict(NamedTuple):
    """`returned_forms` are those in which the function around a reading returns it.

    `has_age` and `uses_time_of_day` name two computations. `has_global` says that later code can load it.
    """

    is_computation: bool
    returned_forms: frozenset[Form]
    has_age: bool
    uses_time_of_day: bool
    has_global: bool


def follow_reading(
    index: SyntaxIndex, call: ast.Call, form: Form, kind: TreeKind, age_names: Container[str] = ()
) -> Verdict:
    """Return what the tree does with the result of `call`.

    In a notebook, a returned result is followed into all callers. `age_names` has the source text of
    the variables, attributes and items that hold numbers that are no Unix times.
    """
    flow = _Flow(index, call, kind, age_names)
    flow.follow_call(Form.TIMER if form is Form.UNRESOLVED_TIMER else form)
    is_computation = flow.has_computation or (flow.is_exposed and not flow.has_duration)
    return Verdict(
        is_computation, frozenset(flow.returned_forms), flow.has_age, flow.uses_time_of_day, flow.has_global
    )


class _Flow:
    """`is_exposed` says that code outside the tree can load the reading. Only a timer is a stamp then."""

    def __init__(self, index: SyntaxIndex, call: ast.Call, kind: TreeKind, age_names: Container[str]) -> None:
        self.returned_forms: set[Form] = set()
        self.is_exposed = self.has_duration = self.has_global = False
        self.has_computation = self.has_age = self.uses_time_of_day = False
        self._index, self._call, self._kind, self._age_names = index, call, kind, age_names
        self._visited: set[tuple[ast.AST, Form, bool]] = set()
        # False while following a load that may give another value than the Unix time.
        self._is_certain, self._has_uncertain_use = True, False
        # The keys of the dictionary entries that have a timestamp. None is an unknown key.
        self._keys: set[str | None] = set()
        self._lookups: dict[ast.AST, str] = {}
        self._is_in_callee = (
            False  # The values of other parameters are unknown, and the tree may lack `call`.
        )

    def follow_call(self, form: Form) -> None:
        if form is Form.TIMESTAMP:
            self._keys.add(None)
        elif form is Form.TEXT and ast.unparse(self._call.func).removeprefix("time.") in _FORMATTERS:
            form = self._get_text_form(self._call, Form.READING)
        self.follow_value(self._call, form)
        while nodes := [node for node, key in self._lookups.items() if self._keys & {key, None}]:
            for node in nodes:
                del self._lookups[node]
                self.follow_value(node, Form.TIMESTAMP)

    def follow_value(self, node: ast.AST, form: Form) -> None:
        if (key := (node, form, self._is_certain)) not in self._visited:
            self._visited.add(key)
            try:
                self._follow_use(node, form)
            except _ComputationFound:
                if self._is_certain or self.has_age or form not in (Form.TIMER, Form.TIMESTAMP):
                    self.has_computation = True
                else:
                    self._has_uncertain_use = True

    def _follow_possible_timer(self, node: ast.AST) -> bool:
        """Follow a load that may give another value. Only an age or a conversion to a date counts there.

        Return whether it has any other use that is not shown to be harmless.
        """
        previous = self._is_certain, self._has_uncertain_use, self.is_exposed
        self._is_certain = self._has_uncertain_use = self.is_exposed = False
        self.follow_value(node, Form.TIMER)
        has_use = self._has_uncertain_use or self.is_exposed
        self._is_certain, self._has_uncertain_use, self.is_exposed = previous
        return has_use

    def _follow_use(self, node: ast.AST, form: Form) -> None:
        parent = self._index.parents[node]
        if self._keeps_time_of_day(node, parent, form):
            result = _Flow(self._index, self._call, self._kind, ())  # It may only be shown.
            is_time = isinstance(parent, ast.Attribute) and parent.attr == "time"
            result.follow_value(parent, Form.TIMESTAMP if is_time else Form.PART)
            self.uses_time_of_day |= result.has_computation or isinstance(parent, ast.Compare)
        derived_form = Form.TEXT if form.is_text else Form.PART
        container_form = form if form.is_text else Form.PART
        match parent:
            case ast.Expr():
                pass
            case ast.Return() | ast.Lambda():
                self._follow_return(self._index.find_scope(node), form)
            case ast.Assign(targets, value) if value is node:
                for target in targets:
                    self._follow_assignment(target, form)
            case ast.AnnAssign(target, value=value) if value is node:
                self._follow_assignment(target, form)
            case ast.NamedExpr(target):
                self._follow_assignment(target, form)
                self.follow_value(parent, form)
            case ast.Tuple() if unpacked_target := self._find_unpacked_target(parent, node):
                self._follow_assignment(unpacked_target, form)
            case ast.IfExp(test) if test is not node:
                self.follow_value(parent, form)
            case ast.Compare(ops=[ast.Is() | ast.IsNot()]):
                pass
            case _ if form is Form.TIMER:
                self._follow_timer(node, parent)
            case ast.AugAssign(target, ast.Add(), value) if value is node and form.is_text:
                self._follow_assignment(target, form)
            case ast.For(ast.Tuple([_, target]), ast.Call(ast.Attribute(attr="items"))) if form.is_text:
                self._follow_assignment(target, form)
            case ast.For(ast.Name() as target) if form is Form.TIMESTAMP and self._is_own_container(node):
                self._follow_assignment(target, form)
            case ast.FormattedValue():
                self.follow_value(parent, self._get_text_form(parent, form))
            case ast.JoinedStr():
                self.follow_value(parent, form)
            case ast.Subscript(value, ctx=ast.Store()) if value is node:
                pass
            case ast.Attribute():
                self.follow_value(parent, self._get_member_form(parent, form))
            case ast.Call(value) if value is node:
                self.follow_value(parent, form if isinstance(node, ast.Attribute) else derived_form)
            case ast.Subscript(value, ast.Constant(str(key))) if value is node and form is Form.TIMESTAMP:
                self._lookups[parent] = key
            case ast.Subscript(value, index) if value is node:
                is_whole = timestamps.is_timestamp_prefix(index)
                self.follow_value(parent, container_form if is_whole else derived_form)
            case ast.Dict(keys, values) if node not in keys:
                if key_node := dict[ast.AST, ast.AST | None](zip(values, keys, strict=True))[node]:
                    self._add_key(key_node)
                self.follow_value(parent, container_form)
            case ast.List() | ast.Tuple():
                self._keys.update([None] * (len(parent.elts) == 2))  # `dict` and `update` accept pairs.
                self.follow_value(parent, container_form)
            case ast.Starred():
                self.follow_value(parent, derived_form)
            case ast.BinOp(op=ast.Add() | ast.Mod()) if form.is_text:
                self.follow_value(parent, form)
            case ast.BinOp(ast.Constant(str()), ast.Mod()):
                self.follow_value(parent, self._get_text_form(parent, form))
            case ast.BinOp(left, ast.Sub(), right) if self._is_reading(left) and self._is_reading(right):
                self.has_duration = True
            case ast.BinOp(left, ast.Add(), right) if left is node and self._has_elapsed_time(right, set()):
                self.follow_value(parent, derived_form)  # An estimated time of completion.
            case ast.keyword("attrs") if form.is_text:
                pass
            case ast.Call():
                self._follow_argument(parent, node, form)
            case ast.keyword(name) if isinstance(call := self._index.parents[parent], ast.Call):
                self._keys.update([name] if name else [])
                self._follow_argument(call, node, form)
            case _:
                raise _ComputationFound

    def _keeps_time_of_day(self, node: ast.AST, parent: ast.AST, form: Form) -> bool:
        """Return whether the value of `parent` differs within a day, given the whole reading `node`."""
        if form not in (Form.READING, Form.TIMER):
            return False
        match parent:
            case ast.BinOp(left, ast.Sub(), right) if left is node and not self._is_deadline_test(
                self._index.parents[parent]
            ):
                offsets = filter(None, [right, *self._list_values(right)])
                return any(time_of_day.is_partial_day(item, form is Form.TIMER) for item in offsets)
            case ast.Compare(ops=[ast.Lt() | ast.LtE() | ast.Gt() | ast.GtE()]) if form is Form.READING:
                return time_of_day.is_selection(self._index, parent) and not self._is_deadline_test(parent)
        return isinstance(parent, ast.Attribute) and parent.attr in time_of_day.FIELDS

    def _add_key(self, key: ast.AST) -> None:
        self._keys.add(str(key.value) if isinstance(key, ast.Constant) else None)

    def _get_text_form(self, formatter: ast.AST, form: Form) -> Form:
        """Return the form of the string that the expression `formatter` makes of a value in `form`."""
        match formatter:
            case ast.FormattedValue(format_spec=template) if template:
                is_whole = timestamps.has_time_field(template)
            case ast.Call(ast.Attribute(template, "format")):
                is_whole = timestamps.has_only_plain_fields(template)
            case ast.Call(args=arguments) if (name := get_callee_name(formatter)) in ("format", "strftime"):
                templates = [value for item in arguments for value in (item, *self._list_values(item))]
                is_whole = name == "strftime" and any(map(timestamps.has_time_field, templates))
            case _:
                is_whole = True
        return Form.TIMESTAMP if is_whole and form in (Form.READING, Form.TIMESTAMP) else Form.TEXT

    def _get_member_form(self, member: ast.Attribute, form: Form) -> Form:
        """Return the form of `member` of a value in `form`. That of a method is the form of its result."""
        match self._index.parents[member]:
            case ast.Call(func) as call if func is member and member.attr in _FORMATTERS:
                return self._get_text_form(call, form)
            case ast.Call(ast.Attribute(attr="astimezone" | "copy" | "encode") as func) | ast.Call(
                ast.Attribute(attr="replace") as func, [], [ast.keyword("microsecond")]
            ) if func is member:
                return form
        return Form.TEXT if form.is_text or member.attr in _FORMATTERS else Form.PART

    def _follow_uses(self, uses: Iterable[ast.AST] | None, form: Form) -> None:
        if uses is None:
            raise _ComputationFound
        for use in uses:
            self.follow_value(use, form)

    def _follow_timer(self, node: ast.AST, parent: ast.AST) -> None:
        match parent:
            case ast.Call() if (name := get_callee_name(parent)) in _DATE_CONVERTERS:
                self.follow_value(parent, Form.TEXT if name in _FORMATTERS else Form.PART)
            case ast.Call() if get_callee_name(parent) in _CONVERTERS | _NUMBER_FUNCTIONS:
                self.follow_value(parent, Form.TIMER)
            case ast.BinOp(left, ast.Sub(), right) if left is node and self._is_age_or_file_time(right):
                self.has_age = True
                raise _ComputationFound
            case ast.BinOp(left, ast.Sub(), right) if self._is_in_callee and not self._has_timer(
                right if left is node else left, set()
            ):
                raise _ComputationFound
            case ast.BinOp(op=ast.Sub()) | ast.AugAssign(op=ast.Sub() | ast.Add()):
                self.has_duration = True
            case ast.BinOp(ast.Constant(str()), ast.Mod()) | ast.FormattedValue():
                self.follow_value(parent, Form.TIMESTAMP)
            case ast.BinOp() | ast.UnaryOp(ast.USub()) | ast.BoolOp():
                self.follow_value(parent, Form.TIMER)
            case ast.If() | ast.IfExp() | ast.UnaryOp(ast.Not()):
                pass  # A Unix time is always true.
            case ast.Compare() if self._is_deadline_test(parent):
                self.has_duration = True
            case ast.keyword(key) if isinstance(call := self._index.parents[parent], ast.Call):
                if not (self._follow_timer_parameter(call, node) or self._is_shown(call, Form.TIMER)):
                    self.is_exposed |= get_callee_name(call) not in ("SimpleNamespace", "dict", "update")
                    self._follow_stored_timer(key, self._find_target(call))
            case ast.Dict(keys, values) if node in values:
                field = getattr(keys[values.index(node)], "value", None)
                self._follow_stored_timer(field, self._find_target(parent))
            case ast.Call(ast.Attribute(owner, "append")):
                self._follow_stored_timer(None, owner)
            case ast.List() | ast.Tuple() if isinstance(statement := self._index.parents[parent], ast.Assign):
                self._follow_stored_timer(None, statement.targets[0])
            case ast.List() | ast.Tuple():
                self.follow_value(parent, Form.TIMESTAMP)
            case ast.Call() if self._follow_timer_parameter(parent, node):
                pass
            case ast.Call():
                self._follow_argument(parent, node, Form.TIMESTAMP)
            case _:
                raise _ComputationFound

    def _follow_timer_parameter(self, call: ast.Call, argument: ast.AST) -> bool:
        """Follow a Unix time into the user's functions that `call` calls. Return False if none is known.

        Other than a function of this tree, the callee must be shown to subtract it from another timer.
        """
        if self._index.find_definition(call):
            self._follow_argument(call, argument, Form.TIMER)
            return True
        callees = [] if self._is_in_callee else list_callees(self._index, call)
        for index, function, has_receiver in callees:
            parameter = map_arguments(call, function, has_receiver).get(argument)
            flow = _Flow(index, self._call, self._kind if index is self._index else TreeKind.MODULE, ())
            flow._is_in_callee = True
            flow._follow_uses(index.list_all_uses(parameter.arg, function) if parameter else None, Form.TIMER)
            self.has_duration |= flow.has_duration
            self.has_global |= flow.has_global
            self.uses_time_of_day |= flow.uses_time_of_day
            if flow.has_computation or flow.returned_forms or not flow.has_duration:
                raise _ComputationFound
        return bool(callees)

    def _find_target(self, value: ast.AST) -> ast.AST | None:
        return (
            statement.targets[0] if isinstance(statement := self._index.parents[value], ast.Assign) else None
        )

    def _is_deadline_test(self, node: ast.AST) -> bool:
        """Return whether `node` compares values that are all derived from the clock."""
        return isinstance(node, ast.Compare) and all(
            self._has_timer(item, set()) for item in (node.left, *node.comparators)
        )

    def _has_timer(self, expression: ast.AST | None, visited: set[ast.AST]) -> bool:
        """Return whether `expression` is derived from a timer, as a deadline is."""
        for node in set(ast.walk(expression)) - visited if expression else ():
            visited.add(node)
            values = self._list_values(node)
            if self._is_timer_call(node) or any(self._has_timer(item, visited) for item in values):
                return True
        return False

    def _is_timer_call(self, node: ast.AST | None) -> bool:
        return isinstance(node, ast.Call) and (
            get_callee_name(node) in _TIMER_FUNCTIONS or ast.dump(node) == ast.dump(self._call)
        )

    def _follow_return(self, function: ast.AST, form: Form) -> None:
        is_timestamp = form in (Form.TIMESTAMP, Form.TIMER)
        if is_timestamp and self._kind is TreeKind.NOTEBOOK and timestamps.is_task(function):
            return
        if self._kind is TreeKind.NOTEBOOK:
            self._follow_uses(self._index.list_calls(function) or None, form)
        elif self._call in self._index.parents and function is self._index.find_scope(self._call):
            self.returned_forms.add(form)
        else:
            self._follow_uses(None, form)

    def _follow_argument(self, call: ast.Call, argument: ast.AST, form: Form) -> None:
        name, callee = get_callee_name(call), ast.unparse(call.func)
        receiver = call.func.value if isinstance(call.func, ast.Attribute) else call.func
        if self._kind is not TreeKind.CELL and (function := self._index.find_definition(call)):
            parameter = map_arguments(call, function).get(argument)
            self._follow_uses(self._index.list_all_uses(parameter.arg, function) if parameter else None, form)
        elif self._is_shown(call, form) or (
            (form is Form.TIMESTAMP or (form is Form.READING and name == "print"))
            and timestamps.is_written_content(call, argument, [receiver, *self._list_values(receiver)])
        ):
            return
        elif name in _FORMATTERS or callee == "json.dumps":
            self.follow_value(call, self._get_text_form(call, form))
        elif form.is_text and name in _INSERTION_METHODS and isinstance(receiver, ast.Name):
            self._follow_container(receiver, form)
        elif callee in _CONVERTERS:
            self.follow_value(call, form if callee == "dict" and form.is_text else Form.PART)
        else:
            raise _ComputationFound

    def _is_shown(self, call: ast.Call, form: Form) -> bool:
        """Return whether `call` only shows its arguments, or stores them in a dataset's attributes."""
        name, callee = get_callee_name(call), ast.unparse(call.func)
        is_method_statement = name != callee and isinstance(self._index.parents[call], ast.Expr)
        files = {ast.unparse(item.value) for item in call.keywords if item.arg == "file"}
        takes_text = (
            name in _ATTRIBUTE_SETTERS
            or callee.endswith(".attrs.update")
            or (is_method_statement and name in _TEXT_METHODS and len(call.args) >= _TEXT_METHODS[name])
            or (callee == "setattr" and self._is_netcdf_file(call.args[0]))
        )
        return (
            (callee in ("print", "display") and files <= _STREAMS)
            or callee.removesuffix(".write") in _STREAMS - {callee}
            or (is_method_statement and name in _LOG_METHODS)
            or (takes_text and form.is_text)
        )

    def _follow_assignment(self, target: ast.AST, form: Form) -> None:
        match target:
            case ast.Name() if self._is_known(target):
                is_global = not self._index.find_function(target)
                self.has_global |= is_global
                self.is_exposed |= is_global and self._kind is TreeKind.MODULE and form is not Form.TIMER
                self.is_exposed |= self._index.has_unknown_use(target)
                uses = self._index.list_uses(target)
                if form is Form.TIMER:
                    self._follow_timer_variable(target, uses)
                else:
                    self._follow_uses(uses, form)
            case ast.Subscript(ast.Attribute(attr="attrs")) if form.is_text:
                pass
            case ast.Attribute(owner, name) if form.is_text and (
                name in _STAMP_ATTRIBUTES or self._is_netcdf_file(owner)
            ):
                pass
            case ast.Attribute() if form is not Form.TIMER and self._index.find_class(target):
                self.is_exposed = True
                accesses = self._index.list_accesses(target)
                self._follow_uses((item for item in accesses if isinstance(item.ctx, ast.Load)), form)
            case ast.Subscript(ast.Name() as owner, key) if form.is_text:
                self._add_key(key)
                self._follow_container(owner, form)
            case ast.Attribute(owner, key) | ast.Subscript(owner, ast.Constant(key)) if form is Form.TIMER:
                self._follow_stored_timer(key, owner)
            case ast.Subscript(owner) if form is Form.TIMER:
                self._follow_stored_timer(None, owner)
            case _:
                self._follow_uses(None, form)

    def _follow_timer_variable(self, target: ast.Name, uses: list[ast.Name] | None) -> None:
        """A timer's name, such as `start` or `t`, is often bound to other values too."""
        if uses is None and not self._index.is_in_difference(target.id):
            raise _ComputationFound
        for use in uses or ():
            values = map(self._index.get_assigned_value, self._index.list_bindings(use))
            if all(value and self._has_timer(value, set()) for value in values):
                self.follow_value(use, Form.TIMER)
            elif self._follow_possible_timer(use):
                self.is_exposed = True

    def _follow_stored_timer(self, key: object, owner: ast.AST | None) -> None:
        """Follow a Unix time to the attribute or item `key` of `owner`, or without a key to all its items.

        Another object's member of that name, such as `dataset.time`, is only possibly the same. Its use
        counts unless the time is shown to be a timer, or is in an unnamed record.
        """
        self.has_global = True
        owner_text = owner and ast.unparse(owner)
        for node in self._index.parents:
            match node:
                case ast.Attribute(value, name, ast.Load()) | ast.Subscript(
                    value, ast.Constant(name), ast.Load()
                ) if name == key and not self._is_called(node):
                    if ast.unparse(value) == owner_text:
                        self.follow_value(node, Form.TIMER)
                    elif self._follow_possible_timer(node) and owner:
                        self.is_exposed = True
                case ast.Subscript(value, index, ast.Load()) if (
                    key is None and ast.unparse(value) == owner_text
                ):
                    if not isinstance(index, ast.Slice):
                        self.follow_value(node, Form.TIMER)

    def _is_called(self, node: ast.AST) -> bool:
        """A stored time is never called. The key "time" must not match `time.time`."""
        return isinstance(call := self._index.parents[node], ast.Call) and call.func is node

    def _follow_container(self, owner: ast.Name, form: Form) -> None:
        """Follow a value that was inserted into the list or dictionary `owner`."""
        if not self._is_own_container(owner):
            raise _ComputationFound
        function = self._index.find_function(owner)
        self.is_exposed |= not function and self._kind is TreeKind.MODULE
        self._follow_uses(self._index.list_all_uses(owner.id, function), form)

    def _find_unpacked_target(self, values: ast.Tuple, value: ast.AST) -> ast.AST | None:
        match self._index.parents[values]:
            case ast.Assign([ast.Tuple(targets)]):
                return pair_items(values.elts, targets).get(value)
        return None

    def _is_known(self, name: ast.Name) -> bool:
        return self._kind is not TreeKind.CELL or self._index.find_function(name) is not None

    def _list_values(self, node: ast.AST) -> list[ast.AST | None]:
        """Return the expressions that the variable or attribute `node` may have. None is an unknown one."""
        bindings: list[ast.AST] = []
        if isinstance(node, ast.Name) and self._is_known(node):
            bindings = self._index.list_bindings(node)
        elif isinstance(node, ast.Attribute) and self._index.find_class(node):
            bindings = [item for item in self._index.list_accesses(node) if isinstance(item.ctx, ast.Store)]
        values = [value for item in bindings for value in self._list_bound_values(item)]
        return [item for item in values if not (item and ast.unparse(item) == "None")] or [None]

    def _list_bound_values(self, binding: ast.AST) -> list[ast.AST | None]:
        if not isinstance(binding, ast.arg):
            return [self._index.get_assigned_value(binding)]
        function = self._index.find_scope(binding)
        if self._kind is not TreeKind.NOTEBOOK or not isinstance(function, ast.FunctionDef):
            return [None]
        return [
            next((key for key, item in map_arguments(call, function).items() if item is binding), None)
            for call in self._index.list_calls(function)
        ] or [None]

    def _is_reading(self, node: ast.AST | None, pending: tuple[ast.AST, ...] = ()) -> bool:
        """Return whether `node` is always a reading of the clock, unchanged to the second."""
        match node:
            case ast.Call(ast.Attribute(value, "timestamp")) | ast.Call(
                ast.Attribute(value, "replace"), [], [ast.keyword("microsecond")]
            ):
                return self._is_reading(value, pending)
            case ast.Call():
                return get_callee_name(node) in _CLOCK_METHODS or ast.dump(node) == ast.dump(self._call)
            case ast.Name() | ast.Attribute():
                values = () if node in pending else self._list_values(node)
                return all(self._is_reading(value, (*pending, node)) for value in values)
        return False

    def _has_elapsed_time(self, expression: ast.AST | None, visited: set[ast.AST]) -> bool:
        for node in set(ast.walk(expression)) - visited if expression else ():
            visited.add(node)
            match node:
                case ast.BinOp(ast.Call() as left, ast.Sub()) if get_callee_name(left) in _TIMER_FUNCTIONS:
                    return True
                case ast.BinOp(left, ast.Sub(), right) if self._is_reading(left) and self._is_reading(right):
                    return True
                case ast.Name() if any(
                    self._has_elapsed_time(item, visited) for item in self._list_values(node)
                ):
                    return True
        return False

    def _is_netcdf_file(self, node: ast.AST) -> bool:
        return all(_is_call_of(value, "Dataset") for value in self._list_values(node))

    def _is_own_container(self, name: ast.AST) -> bool:
        """Return whether `name` is the only variable that has a new list or dictionary."""
        return isinstance(name, ast.Name) and all(
            value
            and (isinstance(value, ast.Dict | ast.List) or _is_call_of(value, "dict", "copy"))
            and isinstance(statement := self._index.parents[value], ast.Assign)
            and len(statement.targets) == 1
            and statement.targets[0] in self._index.list_bindings(name)
            for value in self._list_values(name)
        )

    def _is_age_or_file_time(self, node: ast.expr) -> bool:
        match node:
            case ast.Name(name):
                return name in self._age_names or all(map(self._is_age, self._list_values(node)))
            case ast.Attribute() | ast.Subscript() if ast.unparse(node) in self._age_names:
                return True
            case ast.Attribute(attr=key) | ast.Subscript(slice=ast.Constant(str(key))) if (
                self._kind is TreeKind.NOTEBOOK
            ):
                return not self._is_stored_timer(key)  # No frame has its value.
            case ast.Call(args=[argument]) if get_callee_name(node) in _CONVERTERS:
                return self._is_age_or_file_time(argument)
            case ast.Call():
                return get_callee_name(node) not in {*_TIMER_FUNCTIONS, "timestamp"}
        return isinstance(node, ast.Constant) or self._is_age(node)

    def _is_age(self, node: ast.AST | None) -> bool:
        """`1000 * time.time()` has the syntax of an age."""
        return _is_age_expression(node) and not self._has_timer(node, set())

    def _is_stored_timer(self, key: str) -> bool:
        """Return whether the tree stores a reading of the clock in an attribute or item named `key`."""
        values: list[ast.AST] = []
        for node in self._index.parents:
            match node:
                case ast.keyword(name, value) | ast.Assign(
                    [ast.Attribute(attr=name) | ast.Subscript(slice=ast.Constant(name))], value
                ) if name == key:
                    values.append(value)
                case ast.Dict(keys, items):
                    values += (
                        b for a, b in zip(keys, items, strict=True) if getattr(a, "value", None) == key
                    )
        return any(
            self._is_timer_call(item) for value in values for item in (value, *self._list_values(value))
        )


def _is_age_expression(node: ast.AST | None) -> bool:
    """Return whether `node` gives an age in seconds, or the time of a file."""
    match node:
        case ast.BinOp(op=ast.Mult()) | ast.Attribute(attr="st_mtime"):
            return True
        case ast.Constant(int(seconds) | float(seconds)):
            return seconds >= MIN_AGE
    return _is_call_of(node, "getmtime", "total_seconds")


def _is_call_of(node: ast.AST | None, *names: str) -> bool:
    return isinstance(node, ast.Call) and get_callee_name(node) in names
