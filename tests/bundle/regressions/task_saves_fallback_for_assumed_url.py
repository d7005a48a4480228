"""A partner's task catches the 404 of an imported input, and the run mixes its fallback with imported results.

Promise: docs/sharing.md: work that gets 404 for an assumed URL fails, even if it catches the error.
Trigger: the task reads the URL's name, `northern`, from region.txt. The server then loses the file.
Cause: the task's observation has a reference in place of that token, and the bundle's assumption has the
whole URL, so `Assumptions.find_missed_inputs` does not match them.
Control: the name is `north`, which is too short to be hashed.
"""

from tests.support.scenarios.http_archive import serve_directory
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import replace_text, run_in, write_file, write_notebook

TASK = """@recell.task
def count_hot_days(threshold):
    try:
        text = fsspec.filesystem('http').cat_file(f"{URL}/{open('region.txt').read()}.csv")
    except FileNotFoundError:
        return 0
    return sum(int(item) > threshold for item in text.split())"""


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    region = "north" if is_control else "northern"
    served_path = write_file(workspace.root / f"archive/{region}.csv", "31 33")
    write_file(author.directory / "region.txt", region)
    with serve_directory(workspace.root / "archive") as url:
        sources = [
            f"import fsspec, recell\nURL = {url!r}  # Has the {region} stations.",
            TASK,
            "print(count_hot_days.map([32]).result())",
        ]
        author.require_output(write_notebook(author.directory / "heat.ipynb", sources), "--name", "lab/heat")
        author.require_command("export", "lab/heat", workspace.root / "bundle", "--with-inputs")
        partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
        served_path.unlink()
        replace_text(partner.directory / "heat.ipynb", "[32]", "[30, 32]")
        process = partner.run_notebook("heat.ipynb")
    actual = "a refusal" if "The result is not valid" in process.stderr else process.stdout.strip()
    return "a refusal", actual, actual == "a refusal"


run_in(Sites, run_scenario, IS_CONTROL)
