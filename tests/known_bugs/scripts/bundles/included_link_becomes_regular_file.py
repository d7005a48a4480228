"""`export --with-inputs` turns a symbolic link into a copy, so a partner's edit counts a year twice.

Promise: BRIEF-4: a partner with the included inputs continues with the author's results.
Trigger: data/latest.txt links to data/2002.txt. One cell reads the link, and another skips links in a listing.
The partner edits that cell's threshold. Neither the export nor the edited run warns.
Cause: a bundle has each input's content under the name that was opened, and `import -o` writes no input link.
The LINK observation is assumed for restored cells, but `find_missed_inputs` ignores it for executed ones.
Control: the partner creates the link by hand.
"""

from harness import replace_text, run_check, write_file, write_notebook

SOURCES = [
    "from pathlib import Path",
    "latest = float(Path('data/latest.txt').read_text())",
    "paths = [path for path in sorted(Path('data').glob('*.txt')) if not path.is_symlink()]\n"
    "print('hot years:', sum(float(path.read_text()) > 30.5 for path in paths))",
]


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    for year, value in ((2001, 31), (2002, 33)):
        write_file(author.directory / f"data/{year}.txt", str(value))
    (author.directory / "data/latest.txt").symlink_to("2002.txt")
    author.require_output(write_notebook(author.directory / "heat.ipynb", SOURCES), "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle", "--with-inputs")
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    if is_control:
        (partner.directory / "data/latest.txt").unlink()
        (partner.directory / "data/latest.txt").symlink_to("2002.txt")
    for site in (author, partner):
        replace_text(site.directory / "heat.ipynb", "> 30.5", "> 32.5")
    expected, actual = (site.require_output("heat.ipynb") for site in (author, partner))
    return expected, actual, expected == actual


run_check(run_scenario)
