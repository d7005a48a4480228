"""Runs the calls whose arguments cannot be serialized. They have no fingerprint and cannot reach a worker."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

from recell.client.capture import CapturedArgument, Unhashed, Unserializable, resolve_argument
from recell.client.refs import Ref, RefList
from recell.client.results import ResultColumn
from recell.formats.arguments import Composite, fill_template, replace_leaves


def run_calls_locally(
    name: str,
    call_function: Callable[..., Ref],
    rows: Sequence[Iterable[CapturedArgument]],
    keywords: Mapping[str, CapturedArgument],
) -> RefList:
    """Return the outcomes of `call_function` on each of `rows`. It gets copies of serializable arguments."""
    column = ResultColumn(name, [None] * len(rows))
    for index, row in enumerate(rows):
        try:
            values = {keyword: _load_argument(argument) for keyword, argument in keywords.items()}
            column.set_results(
                [index], RefList([call_function(*map(_load_argument, row), **values)]).get_contents()
            )
        except Exception as error:
            column.set_error([index], error)
    return RefList.from_column(column)


def _load_argument(argument: CapturedArgument) -> Any:
    if isinstance(argument, Unserializable):
        return replace_leaves(argument.value, (Ref, RefList), lambda refs: refs.result())
    if isinstance(argument, Unhashed):
        return _load_argument(argument.value)
    if isinstance(argument, Ref):
        return argument.result()
    if isinstance(resolved := resolve_argument(argument), Composite):
        return fill_template(
            _load_argument(resolved.template), RefList.from_contents(resolved.inputs).result()
        )
    return RefList.from_contents([resolved]).result()[0]
