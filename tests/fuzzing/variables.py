"""Describes generated variables as text. This file also runs as a cell."""

import re

VARIABLE_NAME = re.compile(r"\b(?:[nldabgpforxzsc][012]|extra|index)\b")


def describe_xarray(value):
    """A copy is described, because loading a lazy value changes which arrays share its memory."""
    return value.copy(deep=True).compute().to_dict(), value.encoding.get("level")


def describe_axes(axes):
    lines = [(list(line.get_ydata()), line.get_linewidth(), line.get_color()) for line in axes.lines]
    return lines, axes.get_title()


def describe_variable(name, value):
    describers = {
        "a": lambda: value.tolist(),
        "b": lambda: (len(value), int(value[0]), int(value[-1])),
        "g": lambda: value.bit_generator.state,
        "p": lambda: value.to_dict(),
        "f": lambda: value(1),
        "o": lambda: (vars(value), value.scale, value.total()),
        "r": lambda: value.result(),
        "c": lambda: describe_axes(value),
        **dict.fromkeys("xzs", lambda: describe_xarray(value)),
    }
    return repr(describers.get(name[0], lambda: value)())


def is_described(name, has_inputs):
    """xarray variables may read input files lazily, so they are described only if `has_inputs`."""
    return VARIABLE_NAME.fullmatch(name) and (has_inputs or name[0] not in "xzs")


def describe_variables(namespace, has_inputs=True):
    names = [name for name in namespace if is_described(name, has_inputs)]
    return {name: describe_variable(name, namespace[name]) for name in names}
