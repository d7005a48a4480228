"""After importing an updated bundle, a run under the imported name serves the results of the old one.

Trigger: the author corrects an input, runs the unchanged notebook and exports again. The partner imports that
bundle, and runs the notebook that the first `import -o` wrote with `--name lab/heat`. (`import -o` into the same
directory is refused, because the notebooks differ in their namespace.) The old checkpoint becomes the head again.
Cause: notebook/engine.py, `Engine.__init__`, prefers the namespace in the notebook's metadata to that of the
name's head, and gives no notice.
Control: the second import writes the notebook to a new directory.
"""

from harness import run_check, write_file, write_notebook

SOURCES = ["values = [float(line) for line in open('station.txt')]", "print('maximum', max(values))"]


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    path = write_notebook(author.directory / "heat.ipynb", SOURCES)
    for bundle_name, content in (("first", "30\n999\n"), ("second", "30\n35\n")):
        write_file(author.directory / "station.txt", content)
        expected = author.require_output(path, "--name", "lab/heat")
        author.require_command("export", "lab/heat", workspace.root / bundle_name)
    partner.require_command("import", workspace.root / "first", "-o", "heat")
    partner.require_output("heat/heat.ipynb", "--name", "lab/heat")
    partner.require_command("import", workspace.root / "second", *(["-o", "update"] if is_control else []))
    process = partner.run_notebook(f"{'update' if is_control else 'heat'}/heat.ipynb", "--name", "lab/heat")
    output = process.stdout.strip()
    is_refused = process.returncode != 0 and not is_control
    return f"{expected}, or a refusal", output, output == expected or is_refused


run_check(run_scenario)
