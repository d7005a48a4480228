"""An update exported with `--since --with-inputs` makes the partner's unedited run use only the appended year.

Trigger: the author appends one input file and exports `--with-inputs --since BASE`. The partner has imported BASE
with `-o`. The update is refused in that directory ("choose another directory"), so the partner chooses another.
Cause: bundle/exporter.py, `Exporter._list_new_inputs`, omits the base's inputs, and `Extractor` does not fetch them.
`Validator._apply_assumption` does not assume the partial listing, so the cells execute on the new file alone.
Control: the update is exported without `--since`.
"""

from harness import run_check, write_file, write_notebook

SOURCES = [
    "import glob\nvalues = [float(open(path).read()) for path in sorted(glob.glob('data/*.txt'))]",
    "print('mean', sum(values) / len(values))",
]


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    base, update = workspace.root / "base", workspace.root / "update"
    path = write_notebook(author.directory / "heat.ipynb", SOURCES)
    for index in range(4):
        write_file(author.directory / "data" / f"202{index}.txt", "20")
    author.require_output(path, "--name", "lab/heat")
    author.require_command("export", "lab/heat", base, "--with-inputs")
    write_file(author.directory / "data" / "2024.txt", "30")
    expected = author.require_output(path, "--name", "lab/heat")
    author.require_command("export", "lab/heat", update, "--with-inputs", *([] if is_control else ["--since", base]))
    partner.require_command("import", base, "-o", directory := "heat")
    if partner.run_command("import", update, "-o", directory).returncode:
        partner.require_command("import", update, "-o", directory := "update")
    actual = partner.run_notebook(f"{directory}/heat.ipynb").stdout.strip()
    return expected, actual, actual == expected


run_check(run_scenario)
