"""State of a local module below five decorators or five nested classes is neither restored nor tracked.

Trigger: cell 2 changes such state, and cell 3, which reads it, is edited. Cell 2 is restored without its
change, and cell 3 computes from the module's initial state.
Cause: notebook/variables/external_variables.py `_iterate_data` stops at MAX_DEPTH = 4, and nothing marks the
deeper state as unsaved.
Control: a depth of four.
"""

from harness import IS_CONTROL, require_equal, run_case

DEPTH = 4 if IS_CONTROL else 5
ATTRIBUTE = "".join(f"Level{index}." for index in range(DEPTH)) + "value"
MODULE = (
    "".join("    " * index + f"class Level{index}:\n" for index in range(DEPTH))
    + "    " * DEPTH
    + """value = 0

import functools

def forward_call(function):
    @functools.wraps(function)
    def wrapper(value):
        return function(value)
    return wrapper

def accumulate_arguments(function):
    values = []
    @functools.wraps(function)
    def wrapper(value):
        values.append(value)
        return function(sum(values))
    return wrapper

"""
    + "@forward_call\n" * (DEPTH - 1)
    + "@accumulate_arguments\ndef add_value(total):\n    return total\n"
)


def run_scenario(workspace):
    workspace.write_file("helpers.py", MODULE)
    outputs = []
    for label in ("first", "second"):
        sources = [
            "import helpers",
            f"helpers.add_value(7)\nhelpers.{ATTRIBUTE} = 3",
            f"print({label!r}, helpers.add_value(0), helpers.{ATTRIBUTE})",
        ]
        workspace.write_notebook("analysis.ipynb", sources)
        outputs.append(workspace.require_success("recell", "run", "analysis.ipynb").get_summary())
    require_equal(outputs[0], "first 7 3", "the first output")
    return "second 7 3", outputs[1]


run_case(run_scenario)
