"""While any import was attached, `fsck` reported no problem for an unrelated notebook's lost task result.

The import stays attached because a pack of its bundle is corrupt. --control attaches no import.
"""

import os

from tests.support.scenarios.script import IS_CONTROL, require_condition, require_equal
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

TASK_CELL = """
import os, recell
@recell.task
def draw_sample(tag):
    return os.urandom(20_000)
sample = draw_sample.submit({tag!r}).result()
print(sample[1000:1016].hex())
del sample
"""


def run_notebook(site, name):
    """Return 16 bytes of the task's result."""
    site.write_notebook(f"{name}.ipynb", [TASK_CELL.format(tag=name)])
    return bytes.fromhex(site.require_command("run", f"{name}.ipynb", "--name", name).stdout.strip())


def flip_bit(directory, pattern):
    paths = [path for path in directory.rglob("*.pack") if pattern in path.read_bytes()]
    for path in require_condition(paths, f"no pack in {directory} has the result"):
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), bytes([pattern[0] ^ 1]), file.read().index(pattern))


def check_fsck(sites):
    author, site = sites.create_site("author"), sites.create_site("site")
    if not IS_CONTROL:
        pattern = run_notebook(author, "foreign")
        author.require_command("export", "foreign", sites.root / "bundle")
        flip_bit(sites.root / "bundle", pattern)
        require_condition(
            site.run_command("import", sites.root / "bundle", "--attach").returncode, "the import finished"
        )
        require_equal(site.list_notebooks(), ["foreign"], "the list of notebooks")
    pattern = run_notebook(site, "local")
    flip_bit(site.home, pattern)
    require_equal(site.run_command("fsck").returncode, 1, "the exit status of the first fsck")
    return 1, site.run_command("fsck").returncode


if __name__ == "__main__":
    run_in(Sites, check_fsck)
