"""At a partner, compiled code finds a withheld environment variable unset, and the run succeeds.

Trigger: a cell loads a variable from `.env`, which no bundle holds. The partner edits a cell that calls C's `getenv`.
Cause: the loading cell is restored without the value, and `getenv` cannot be observed.
Control: the partner has the `.env` file.
"""

from harness import replace_text, run_check, write_file, write_notebook

VALUE = "lambert-conformal-7f3a9c"
SOURCES = [
    "import ctypes, os\nfrom pathlib import Path",
    "os.environ['PROJECTION'] = Path('.env').read_text()",
    "factor = 1\nprint(factor * bool(ctypes.CFUNCTYPE(ctypes.c_char_p, ctypes.c_char_p)"
    "(('getenv', ctypes.CDLL(None)))(b'PROJECTION')))",
]


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    write_file(author.directory / ".env", VALUE)
    author.require_output(write_notebook(author.directory / "heat.ipynb", SOURCES), "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle")
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    if is_control:
        write_file(partner.directory / ".env", VALUE)
    replace_text(partner.directory / "heat.ipynb", "factor = 1", "factor = 2")
    process = partner.run_notebook(partner.directory / "heat.ipynb")
    actual = "a failed run" if process.returncode else process.stdout.strip()
    return "2, or a failed run", actual, actual in ("2", "a failed run")


run_check(run_scenario)
