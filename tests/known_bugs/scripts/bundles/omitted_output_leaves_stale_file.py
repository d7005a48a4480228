"""A partner who undoes an edit keeps the answer of the edit, if an intermediate file is in `../scratch`.

Trigger: cell 3 writes `../scratch/hot.json`, and cell 4 reads it. The partner imports the bundle, runs with
threshold 35, and then with the author's threshold 30 again. With `--round-trip`, the partner instead exports the
threshold 35, and the author imports and runs that bundle beside the original notebook.
Cause: bundle/exclusions.py, `Exclusions.rewrite_effects`, removes the write from the cell's effects but leaves
the entry reusable. Cell 3 is restored without writing, and cell 4 uses the file of another threshold.
Control: the intermediate file is inside the notebook's directory.
"""

import sys

from harness import replace_text, run_check, write_notebook


def run_scenario(workspace, is_control):
    directory = "scratch" if is_control else "../scratch"
    sources = [
        "import json, os\nvalues = list(range(20, 40))",
        "threshold = 30",
        f"os.makedirs('{directory}', exist_ok=True)\n"
        f"with open('{directory}/hot.json', 'w') as file:\n"
        "    json.dump([value for value in values if value > threshold], file)",
        f"print('threshold', threshold, 'hot days', len(json.load(open('{directory}/hot.json'))))",
    ]
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    author_path = write_notebook(author.directory / "notebooks" / "heat.ipynb", sources)
    expected = author.require_output(author_path, "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle")

    partner_path = partner.directory / "notebooks" / "heat.ipynb"
    partner.require_command("import", workspace.root / "bundle", "-o", partner_path.parent)
    replace_text(partner_path, "threshold = 30", "threshold = 35")
    edited_output = partner.require_output(partner_path, "--name", "partner/heat")
    if "--round-trip" in sys.argv:
        partner.require_command("export", "partner/heat", workspace.root / "reply")
        author.require_command("import", workspace.root / "reply", "-o", author.directory / "reply")
        expected, process = edited_output, author.run_notebook(author.directory / "reply" / "heat.ipynb")
    else:
        replace_text(partner_path, "threshold = 35", "threshold = 30")
        process = partner.run_notebook(partner_path, "--name", "partner/heat")
    return expected, process.stdout.strip(), process.stdout.strip() == expected


run_check(run_scenario)
