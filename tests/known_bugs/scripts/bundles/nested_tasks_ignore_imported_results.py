"""At the partner, one run uses two different results of one task, because nested tasks ignore the import.

Trigger: cell 2 maps a stochastic `simulate`. The task of cell 4 submits the same calls as nested tasks. The partner
imports a full bundle and edits the threshold. `simulate` executes again, so cell 4 sees another ensemble than cell 2.
Cause: the import's namespace is only in the client's `Session.namespace` (client/session.py, `use_namespace`). The
session of a task does not inherit it, so `Task.map` there looks only in the shared namespace.
Control: cell 4 passes the Refs of `simulate` to the task as an argument.
"""

from harness import replace_text, run_check, write_notebook


def run_scenario(workspace, is_control):
    sources = [
        "import random, recell\n"
        "@recell.task\ndef simulate(member):\n    return [random.gauss(30, 5) for _ in range(2000)]\n"
        "@recell.task\ndef sum_excess(threshold, members=None):\n"
        "    members = members or simulate.map(range(4)).result()\n"
        "    return round(sum(max(value - threshold, 0) for values in members for value in values), 3)",
        "ensemble = simulate.map(range(4))\nensemble.wait();",
        "threshold = 30",
        f"print('excess', sum_excess.submit(threshold{', ensemble' * is_control}).result())",
    ]
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    author_path = write_notebook(author.directory / "heat.ipynb", sources)
    author.require_output(author_path, "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle")
    replace_text(author_path, "threshold = 30", "threshold = 33")
    expected = author.require_output(author_path, "--name", "lab/heat")
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    replace_text(partner.directory / "heat.ipynb", "threshold = 30", "threshold = 33")
    actual = partner.run_notebook(partner.directory / "heat.ipynb").stdout.strip()
    return expected, actual, actual == expected


run_check(run_scenario)
