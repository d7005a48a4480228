"""Three kinds of IPython state are lost when the cell that set them is restored.

- `InteractiveShell.ast_node_interactivity = "all"`: an edited cell silently shows only its last expression.
- `%cd data` and `%pushd data`: an edited cell with `%cd -` or `%popd` fails, and so does every later run.

Trigger: edit the last cell.
Cause: notebook/libraries/shell_settings.py `read_shell_settings` omits `_dh` and `dir_stack`. The cell that assigns
`ast_node_interactivity` is replayed in ipython/tracked_shell.py `run_ast_nodes`, after IPython has read that setting.
Control: the first cell is edited too.
"""

import sys

from harness import Run, check_scenarios

SHOW_ALL = "from IPython.core.interactiveshell import InteractiveShell\nInteractiveShell.ast_node_interactivity = 'all'"


def build_steps(first_cell: str, last_cell: str) -> list[str | Run]:
    first_edit = "pass\n" if "--control" in sys.argv else ""
    return ["mkdir data", Run([first_cell, last_cell]), Run([first_edit + first_cell, "pass\n" + last_cell])]


check_scenarios(
    {
        "interactivity": build_steps(SHOW_ALL, "'mean'\n'maximum'"),
        "%cd -": build_steps("%cd data", "%cd -"),
        "%popd": build_steps("%pushd data", "%popd"),
    }
)
