"""A password that the author removed from a Jupyter notebook, and excluded, leaves in the bundle without a warning.

Trigger: the author runs `api_token = token = '<literal>'`, replaces it with `token = <read from a file>`, saves and
runs all cells again. `export --exclude-variable '*token'` prints no warning. At the partner, `recell diff` prints
the literal.
Cause: `NotebookSource.cells` has the source of each execution whose variables the kernel still holds.
bundle/selection.py, `Selection.load_checkpoint`, exports it, but searches only `NotebookSource.notebook` for
excluded values.
Control: the author restarts the kernel after the edit.
Extra packages: jupyter_client.
"""

from harness import Kernel, run_check, write_file, write_notebook

SECRET = "example-password-4711"


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    write_file(author.directory / "token.txt", SECRET)
    versions = [f"api_token = token = '{SECRET}'", "token = open('token.txt').read()"]
    path = write_notebook(author.directory / "heat.ipynb", [])
    for sources in [[item] for item in versions] if is_control else [versions]:
        with Kernel(author, path, "lab/heat") as kernel:
            for source in sources:
                write_notebook(path, [source, "print(len(token))"])
                kernel.run_cell(1)
                kernel.run_cell(2)
    export = author.require_command("export", "lab/heat", workspace.root / "bundle", "--exclude-variable", "*token")
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    partner.require_output(write_notebook(partner.directory / "other.ipynb", ["pass"]), "--name", "lab/other")
    has_leaked = SECRET in partner.require_command("diff", "lab/other", "lab/heat").stdout
    return (
        "the partner cannot read the password, or the export warns",
        f"the partner {'reads' if has_leaked else 'cannot read'} it; export warnings: {export.stderr.strip()!r}",
        not has_leaked or "token" in export.stderr,
    )


run_check(run_scenario)
