"""Observes user code that reads the clock and computes with the result. See tracing/dates.

Readings by libraries are not inputs: they are the timeouts, logs and file headers of nearly all work.
"""

import ast
import contextlib
import datetime
import functools
import inspect
import itertools
import linecache
import numbers
import re
import sys
import time
from types import CodeType, FrameType, MemberDescriptorType, ModuleType
from typing import Any, NamedTuple

from recell.formats.module_names import get_package
from recell.formats.trace import View
from recell.libraries.import_hooks import call_after_import
from recell.libraries.native_types import patch_class_method, patch_constructor
from recell.libraries.patching import Function, replace_function
from recell.tracing.dates import programs, time_of_day
from recell.tracing.dates.flow import MIN_AGE, Form, TreeKind, follow_reading
from recell.tracing.dates.notebook_code import CLOCK_NAMES, POOL_CALL_NAMES, name_call, notebook_code
from recell.tracing.dates.readings import (
    LOCAL_ZONE,
    TASK_MARKER,
    UTC_ZONE,
    format_time,
    truncate_to_date,
    uses_time_of_day,
)
from recell.tracing.dates.scopes import SyntaxIndex
from recell.tracing.hooks.callers import is_library_code
from recell.tracing.hooks.time_travel import support_time_machine
from recell.tracing.recording.access_log import AccessLog, Note, NoteKind
from recell.tracing.scope import add_note, is_recording, mark_volatile, state, suspend_tracing

_DATE_KEYWORDS = ("now", "today")
# By function of `time`: the zone and form of its result, and the number of arguments that supply a time.
_TIME_FUNCTIONS = {
    "time": (LOCAL_ZONE, Form.TIMER, 1),
    "localtime": (LOCAL_ZONE, Form.READING, 1),
    "gmtime": (UTC_ZONE, Form.READING, 1),
    "asctime": (LOCAL_ZONE, Form.TEXT, 1),
    "ctime": (LOCAL_ZONE, Form.TEXT, 1),
    "strftime": (LOCAL_ZONE, Form.TEXT, 2),
}
_ARGUMENT_TYPES = frozenset({float, int, str, tuple, time.struct_time, type(None)})

_MIN_UNIX_TIME = 10**9
_TASK_RUNNERS = ("dask", "recell")
# The names of a pickled function's code are short strings, each after its length and before a memo opcode.
_PICKLED_NAMES = {
    form: re.compile(rb"\x8c.(%s)\x94" % "|".join(names).encode(), re.DOTALL)
    for form, names in CLOCK_NAMES.items()
}

_read_seconds = time.time


class _Usage(NamedTuple):
    """What one call site does with a reading. `call_name` is set if later cells may make it a stamp."""

    is_computation: bool = False
    call_name: str = ""
    returned_forms: frozenset[Form] = frozenset()
    is_unresolved: bool = False
    uses_time_of_day: bool = False


# The descriptors of slots and of the fields of named tuples.
_FIELD_TYPES = (MemberDescriptorType, type(vars(_Usage)["call_name"]))


class _VariablesWithAges:
    """The expressions in `frame` that give a number of seconds, which is too small for a Unix time."""

    def __init__(self, frame: FrameType) -> None:
        self._frame = frame

    def __contains__(self, expression: object) -> bool:
        value = self._get_value(ast.parse(str(expression), mode="eval").body)
        if isinstance(value, property):  # Its result is unknown.
            return True
        return isinstance(value, numbers.Real) and MIN_AGE <= float(value) < _MIN_UNIX_TIME

    def _get_value(self, node: ast.expr) -> object:
        """Return the value of a variable, attribute or item, or None if that would execute user code."""
        frame, code = self._frame, self._frame.f_code
        match node:
            case ast.Constant(value):
                return value
            case ast.Name(name) if name in (*code.co_varnames, *code.co_cellvars, *code.co_freevars):
                return frame.f_locals.get(name)
            case ast.Name(name):
                return dict.get(frame.f_globals, name)
            case ast.Attribute(owner_node, name):
                member: Any = inspect.getattr_static(owner := self._get_value(owner_node), name, None)
                with contextlib.suppress(AttributeError, TypeError):
                    return member.__get__(owner) if isinstance(member, _FIELD_TYPES) else member
            case ast.Subscript(owner_node, key_node):
                owner, key = self._get_value(owner_node), self._get_value(key_node)
                for base in (dict, list, tuple):
                    with contextlib.suppress(LookupError, TypeError):
                        get_item: Any = dict.get if base is dict else base.__getitem__
                        return get_item(owner, key)
        return None


_usages: dict[tuple[CodeType, str, int, Form], _Usage] = {}
# The present cell's calls whose time of day only the whole notebook can show to be harmless.
_deferred_calls: set[tuple[str, Form]] = set()


def install_date_hooks() -> None:
    support_time_machine(_TIME_FUNCTIONS)
    for name, properties in _TIME_FUNCTIONS.items():
        replace_function("time", name, functools.partial(_wrap_time_function, *properties))
    patch_class_method(datetime.datetime, "now", functools.partial(_read_datetime, LOCAL_ZONE))
    patch_class_method(datetime.datetime, "utcnow", functools.partial(_read_datetime, UTC_ZONE))
    patch_class_method(datetime.date, "today", functools.partial(_read_datetime, LOCAL_ZONE))
    call_after_import("numpy", _patch_numpy)


def record_pool_readings(message: Any) -> None:
    """A pool's process has no hooks, so each clock function in the pickled `message` counts as called."""
    for form, pattern in _PICKLED_NAMES.items():
        if pattern.search(message):
            _add_reading(LOCAL_ZONE, f"{POOL_CALL_NAMES[form]} {form.name}", _read_seconds(), has_time=False)


def complete_date_readings(log: AccessLog, view: View, start_time: float, is_task: bool) -> None:
    """Add the readings of programs to `log`, and make it volatile if any code uses their time of day."""
    for command in log.commands:
        if (resolution := programs.get_resolution(command)) is programs.Resolution.TIME_OF_DAY:
            log.mark_volatile(time_of_day.REASON)
        elif resolution is programs.Resolution.DATE:
            zone = UTC_ZONE if programs.is_utc(command) else _get_zone(LOCAL_ZONE, start_time, is_task, view)
            log.notes.add(Note(NoteKind.DATE, zone, truncate_to_date(format_time(zone, start_time))))
    while _deferred_calls:
        if not notebook_code.has_call(*_deferred_calls.pop()):
            log.mark_volatile(time_of_day.REASON)
    if any(note.kind is NoteKind.DATE and uses_time_of_day(note.subject) for note in log.notes):
        log.mark_volatile(time_of_day.REASON)


def _wrap_time_function(zone: str, form: Form, full_count: int, original: Function) -> Function:
    tracing_state = state  # A finalizer may read the clock after Python has cleared this module's globals.

    def read_clock(*arguments: Any) -> Any:
        if arguments and type(arguments[0]) not in _ARGUMENT_TYPES and _has_method(arguments[0], read_clock):
            arguments = arguments[1:]
        if tracing_state.view is not None and (len(arguments) < full_count or arguments[-1] is None):
            frame = sys._getframe().f_back
            if frame is not None and not is_library_code(frame.f_code):
                _record_reading(frame, form, zone, _read_seconds())
        return original(*arguments)

    return read_clock


def _has_method(instance: object, function: Function) -> bool:
    """Unlike a built-in function, its wrapper is bound after `logging.Formatter.converter = time.gmtime`."""
    return any(value is function for base in type(instance).__mro__ for value in vars(base).values())


def _read_datetime(zone: str, original: Function, /, *arguments: Any, **keywords: Any) -> Any:
    seconds = _read_seconds()
    reading = original(*arguments, **keywords)
    if state.view is not None:
        has_time = isinstance(reading, datetime.datetime)
        if has_time and (offset := reading.utcoffset()) is not None:
            zone = str(int(offset.total_seconds()))
        # `Timestamp.now`, which parses the keywords in a column too, always passes a time zone or None.
        _record_library_reading(sys._getframe(1).f_back, zone, seconds, has_time, bool(arguments))
    return reading


def _patch_numpy(numpy: ModuleType) -> None:
    patch_constructor(numpy.datetime64, _create_datetime64)


def _create_datetime64(original: Function, /, *arguments: Any, **keywords: Any) -> Any:
    """numpy reads the clock in C."""
    if state.view is not None and arguments and _is_date_keyword(arguments[0]):
        has_time = arguments[0].lower() == "now"
        zone = UTC_ZONE if has_time else LOCAL_ZONE
        _record_library_reading(sys._getframe(1).f_back, zone, _read_seconds(), has_time)
    return original(*arguments, **keywords)


def _is_date_keyword(value: object) -> bool:
    if type(value) is list:
        return any(isinstance(item, str) and item in _DATE_KEYWORDS for item in value)
    return isinstance(value, str) and value.lower() in _DATE_KEYWORDS


def _record_library_reading(
    frame: FrameType | None, zone: str, seconds: float, has_time: bool, has_zone_argument: bool = False
) -> None:
    """A reading by pandas counts if it parses "today" or "now" for user code."""
    is_requested, function_name = True, ""
    if frame is not None and is_library_code(frame.f_code):
        if _get_frame_package(frame) != "pandas":
            return
        is_requested = has_zone_argument
        while frame is not None and is_library_code(frame.f_code) and frame.f_code.co_name != "<module>":
            is_requested = is_requested or any(map(_is_date_keyword, frame.f_locals.values()))
            function_name, frame = frame.f_code.co_name, frame.f_back
    if is_requested:
        # Any other function, such as `date_range` or `sel`, has computed with the reading.
        caller = frame if function_name in ("", "to_datetime") else None
        _record_reading(caller, Form.READING if has_time else Form.PART, zone, seconds, has_time)


def _record_reading(
    frame: FrameType | None, form: Form, zone: str, seconds: float, has_time: bool = True
) -> None:
    """Record the date, unless the call that `frame` is making gives a reading that is only a stamp."""
    if form is Form.TIMESTAMP and frame and _get_frame_package(frame) in _TASK_RUNNERS:
        return  # A task has returned it.
    usage = _find_usage(frame, form) if frame and not is_library_code(frame.f_code) else None
    if usage is not None and not usage.is_computation:
        for returned_form in usage.returned_forms:
            _record_reading(frame and frame.f_back, returned_form, zone, seconds, has_time)
    elif (usage is not None or form is not Form.TIMER) and is_recording():
        if usage and usage.uses_time_of_day and usage.call_name and not state.staging_directory:
            _deferred_calls.add((usage.call_name, form))
        elif usage and usage.uses_time_of_day:
            mark_volatile(time_of_day.REASON)
        form = Form.UNRESOLVED_TIMER if usage and usage.is_unresolved else form
        _add_reading(
            zone, f"{usage.call_name} {form.name}" if usage and usage.call_name else "", seconds, has_time
        )


def _add_reading(zone: str, call: str, seconds: float, has_time: bool) -> None:
    """`call` has the names of the call and of its Form, or is empty if the date is an input in any case."""
    zone = _get_zone(zone, seconds, is_task := bool(state.staging_directory), state.view)
    subject = " ".join(filter(None, [zone, call, TASK_MARKER if call and is_task else ""]))
    formatted_time = format_time(zone, seconds)
    add_note(NoteKind.DATE, subject, formatted_time if has_time else truncate_to_date(formatted_time))


def _get_zone(zone: str, seconds: float, is_task: bool, view: View | None) -> str:
    if zone == LOCAL_ZONE and is_task and not (view and "TZ" in view.environ):
        return str(time.localtime(seconds).tm_gmtoff)  # The client's machine may be in another zone.
    return zone


def _get_frame_package(frame: FrameType) -> str:
    return get_package(str(dict.get(frame.f_globals, "__name__")))


def _find_usage(frame: FrameType, form: Form) -> _Usage:
    key = (frame.f_code, frame.f_code.co_filename, frame.f_lasti, form)
    if (usage := _usages.get(key)) is None:
        usage = _usages[key] = _analyze_call(frame, form)
    return usage


def _analyze_call(frame: FrameType, form: Form) -> _Usage:
    index = _index_source(_read_source(frame))
    _, end_line, _, end_column = next(itertools.islice(frame.f_code.co_positions(), frame.f_lasti // 2, None))
    calls = [
        node
        for node in index.parents
        if isinstance(node, ast.Call) and (node.end_lineno, node.end_col_offset) == (end_line, end_column)
    ]
    if len(calls) != 1:
        return _Usage(is_computation=form is not Form.TIMER)
    # A timer is first followed within its cell or module, where the values of ages are known.
    is_main = dict.get(frame.f_globals, "__name__") == "__main__"
    is_cell = is_main and form is not Form.TIMER
    kind = TreeKind.CELL if is_cell else TreeKind.MODULE
    verdict = follow_reading(index, calls[0], form, kind, _VariablesWithAges(frame))
    call_name = name_call(index, calls[0]) if is_main and not verdict.has_age else ""
    if verdict.is_computation:
        return _Usage(True, call_name, frozenset(), form is Form.TIMER, verdict.uses_time_of_day)
    if form is Form.TIMER and verdict.has_global and call_name and not verdict.returned_forms:
        return _Usage(is_computation=True, call_name=call_name)
    return _Usage(returned_forms=verdict.returned_forms)


def _read_source(frame: FrameType) -> str:
    """Return the source of the cell or module of `frame`, or "" if it is unknown."""
    file_name = frame.f_code.co_filename
    if file_name.startswith("<timed ") and frame.f_code.co_name == "<module>" and frame.f_back:
        return str(frame.f_back.f_locals.get("expr", ""))  # IPython's `%time` does not register its code.
    with suspend_tracing():
        linecache.checkcache(file_name)
        return "".join(linecache.getlines(file_name))


@functools.lru_cache(maxsize=16)
def _index_source(source: str) -> SyntaxIndex:
    with contextlib.suppress(SyntaxError, ValueError):
        return SyntaxIndex(ast.parse(source))
    return SyntaxIndex(ast.Module([], []))
