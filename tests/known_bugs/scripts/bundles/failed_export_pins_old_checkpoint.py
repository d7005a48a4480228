"""After a refused export, a later export to that location succeeds with the old checkpoint.

Trigger: `export --with-inputs` fails with "The input changed after the notebook ran". The author runs the notebook
again, but the same export still fails with that message. Without `--with-inputs` it exits with 0, and the partner
gets the results from before the correction. Only a line "Resuming the export of checkpoint ..." shows this.
Cause: bundle/exporter.py, `Exporter.export_run`, keeps the pin after the RecellError of `_read_inputs`, and the
export id covers neither the options nor the checkpoint.
Control: the refused export is left out.
"""

from harness import run_check, write_file, write_notebook

SOURCES = ["values = [float(line) for line in open('station.txt')]", "print('maximum', max(values))"]


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    path, bundle = write_notebook(author.directory / "heat.ipynb", SOURCES), workspace.root / "bundle"
    write_file(author.directory / "station.txt", "30\n999\n")
    author.require_output(path, "--name", "lab/heat")
    write_file(author.directory / "station.txt", "30\n35\n")
    if not is_control:
        author.run_command("export", "lab/heat", bundle, "--with-inputs")
    expected = author.require_output(path, "--name", "lab/heat")
    if author.run_command("export", "lab/heat", bundle, "--with-inputs").returncode:  # noqa: SIM102
        if author.run_command("export", "lab/heat", bundle).returncode:
            return f"{expected}, or a refusal", "a refusal", not is_control
    partner.require_command("import", bundle, "-o", partner.directory)
    actual = partner.require_output(partner.directory / "heat.ipynb")
    return f"{expected}, or a refusal", actual, actual == expected


run_check(run_scenario)
