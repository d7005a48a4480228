"""`--exclude-variable` ships the whole excluded value if a task computed it, and gives no warning.

Trigger: `records = load_records.submit(path).result()`, then `export --exclude-variable records`. The partner,
who lacks the input file, adds `print(records[-1])` to that cell and reads the data. The blocks behind xarray's
`.load()` are exported in the same way.
Cause: bundle/selection.py, `Selection._is_omitted`, omits only results that the variable links to by a Ref.
Control: the cell calls the function directly.
"""

from harness import replace_text, run_check, write_file, write_notebook

SECRET = "patient-0999,confidential"


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    write_file(author.directory / "private.csv", "\n".join(f"patient-{i:04},confidential" for i in range(1000)))
    call = "load_records('private.csv')" if is_control else "load_records.submit('private.csv').result()"
    sources = [
        "import recell\n@recell.task\ndef load_records(path):\n    return open(path).read().split()",
        f"records = {call}",
        "print(len(records))",
    ]
    author.require_output(write_notebook(author.directory / "study.ipynb", sources), "--name", "lab/study")
    export = author.require_command("export", "lab/study", workspace.root / "bundle", "--exclude-variable", "records")
    (author.directory / "private.csv").unlink()

    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    replace_text(partner.directory / "study.ipynb", call, f"{call}; print(records[-1])")
    has_leaked = SECRET in partner.run_notebook(partner.directory / "study.ipynb").stdout
    expected = "the partner cannot read the excluded data"
    actual = f"the partner reads {SECRET!r}; export warnings: {export.stderr.strip()!r}"
    return expected, actual if has_leaked else expected, not has_leaked


run_check(run_scenario)
