"""A partner's threshold edit fails because a cache size that the source computes counts as a secret.

Promise: BRIEF-2 and BRIEF-4.
Trigger: a cell reads a CSV file, and sets GDAL_CACHEMAX to `str(4 * 1024)`. The edited cell uses rasterio.
Cause: `_has_unsaved_input` withholds any four digits in a cell that read a file. `--with-inputs` then omits the
CSV file as the source of a secret, and `find_withheld_variable` fails the library that reads the variable.
Control: the source spells the value as '4096'.
"""

from harness import replace_text, run_check, write_file, write_notebook


def run_scenario(workspace, is_control):
    author, partner = (workspace.start_site(name, store_count=1, worker_count=1) for name in ("author", "partner"))
    sources = [
        "import os, pandas as pd, rasterio\nvalues = pd.read_csv('input.csv').t\n"
        f"os.environ['GDAL_CACHEMAX'] = str({4096 if is_control else '4 * 1024'})",
        "threshold = 25",
        "print(rasterio.crs.CRS.from_epsg(4326), (values > threshold).sum())",
    ]
    write_file(author.directory / "input.csv", "t\n10\n26\n31\n")
    author.require_output(write_notebook(author.directory / "heat.ipynb", sources), "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle", "--with-inputs")
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    replace_text(partner.directory / "heat.ipynb", "threshold = 25", "threshold = 28")
    run = partner.run_notebook(partner.directory / "heat.ipynb")
    expected = (0, "EPSG:4326 1", True)
    actual = (run.returncode, run.stdout.strip(), (partner.directory / "input.csv").exists())
    return expected, actual, actual == expected


run_check(run_scenario)
