"""A bundle lacks the local modules that the notebook imports through `sys.path`, without a warning.

Trigger: `sys.path.insert(0, 'src'); import indices`, with `src/` inside the notebook's directory. The partner's
unedited run fails with ModuleNotFoundError, also after `export --with-inputs`.
Cause: notebook/saving/checkpoint_writer.py, `_collect_local_modules`, passes the whole name of a LOCAL_MODULE
read, "indices <search path>", to `find_source_path`, which finds nothing.
Control: the module is beside the notebook, and `sys.path` is unchanged.
"""

from harness import run_check, write_file, write_notebook


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    sources = [
        "import indices" if is_control else "import sys\nsys.path.insert(0, 'src')\nimport indices",
        "print('hot days', indices.count_hot_days(range(20, 40), 30))",
    ]
    write_file(
        author.directory / ("indices.py" if is_control else "src/indices.py"),
        "def count_hot_days(values, threshold):\n    return sum(value > threshold for value in values)\n",
    )
    path = write_notebook(author.directory / "heat.ipynb", sources)
    expected = author.require_output(path, "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle", "--with-inputs")
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    process = partner.run_notebook(partner.directory / "heat.ipynb")
    actual = "".join(cell["error"] for cell in process.cells) or process.stdout.strip()
    return expected, actual, actual == expected


run_check(run_scenario)
