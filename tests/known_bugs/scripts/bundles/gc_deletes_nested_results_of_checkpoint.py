"""`gc` deletes, and `export` omits, the nested task results of a committed checkpoint.

Trigger: a task fans out `simulate` and reduces the results with a threshold. After `gc --keep-unused 0s`, which
stands for 14 idle days, a threshold edit executes every `simulate` again and so uses another ensemble. With
`--export`, a partner who imports the full bundle does.
Cause: a cell's task tree (formats/task_tree.py) has only the tasks that the kernel submitted, and a task's entry
names none of its nested tasks. cluster/gc/traversal.py and `Selection.iterate_entries` follow only that tree.
Control: the cell submits `simulate` itself.
"""

import json
import sys
import time

from harness import SetupError, replace_text, run_check, write_notebook


def run_scenario(workspace, is_control):
    sources = [
        "import random, recell\n"
        "@recell.task\ndef simulate(member):\n    return [random.gauss(30, 5) for _ in range(2000)]\n"
        "@recell.task\ndef find_maximum(threshold, members=None):\n"
        "    members = members or simulate.map(range(8)).result()\n"
        "    return max(value for values in members for value in values if value > threshold)",
        "threshold = 30",
        f"print('maximum', find_maximum.submit(threshold{', simulate.map(range(8))' * is_control}).result())",
    ]
    site = workspace.start_site("author")
    expected = site.require_output(write_notebook(site.directory / "heat.ipynb", sources), "--name", "lab/heat")
    if "--export" in sys.argv:
        site.require_command("export", "lab/heat", workspace.root / "bundle")
        site = workspace.start_site("partner")
        site.require_command("import", workspace.root / "bundle", "-o", site.directory)
    else:
        for _ in range(12):  # The session of the task process expires after about 65 s.
            if not json.loads(site.require_command("gc", "--keep-unused", "0s", "--json").stdout)["open_sessions"]:
                break
            time.sleep(15)
        else:
            raise SetupError("A session still holds back gc after 180 s")
    replace_text(site.directory / "heat.ipynb", "threshold = 30", "threshold = 33")
    actual = site.require_output(site.directory / "heat.ipynb", "--name", "lab/heat")
    return expected, actual, actual == expected


run_check(run_scenario)
