"""After a partner's edit, a cell reports files that the notebook itself no longer writes.

Trigger: cell 3 empties `events/` and writes one file per year above the threshold, and cell 4 reads them. The
partner raises the threshold so that no year qualifies.
Cause: bundle/selection.py, `Selection.list_assumed_inputs`, also lists the observations of paths that the run
wrote. `Validator._apply_assumption` then takes the files and the listing that cell 3 has just deleted at the
author's digests, and cell 4 is restored.
Control: the partner runs a copy of the notebook without importing the bundle.
"""

from harness import replace_text, run_check, write_notebook

SOURCES = [
    "import glob, os, shutil\nmaxima = {1990: 29, 1991: 33, 1992: 35, 1993: 31}",
    "threshold = 30",
    "shutil.rmtree('events', ignore_errors=True)\n"
    "os.makedirs('events')\n"
    "for year, maximum in maxima.items():\n"
    "    if maximum > threshold:\n"
    "        with open(f'events/{year}.txt', 'w') as file:\n"
    "            file.write(str(year))",
    "print('heatwave years', [open(path).read() for path in sorted(glob.glob('events/*.txt'))])",
]


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    author_path = write_notebook(author.directory / "heat.ipynb", SOURCES)
    author.require_output(author_path, "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle", "--with-inputs")
    replace_text(author_path, "threshold = 30", "threshold = 40")
    expected = author.require_output(author_path, "--name", "lab/heat")

    partner_path = partner.directory / "heat.ipynb"
    if is_control:
        write_notebook(partner_path, SOURCES)
    else:
        partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    partner.require_output(partner_path)
    replace_text(partner_path, "threshold = 30", "threshold = 40")
    actual = partner.run_notebook(partner_path).stdout.strip()
    return expected, actual, actual == expected


run_check(run_scenario)
