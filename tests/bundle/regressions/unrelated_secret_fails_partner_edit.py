"""A partner's threshold edit fails because the name of an unrelated secret resembles text in a library's binary.

Promise: docs/security.md fails only work that reads a withheld variable.
Trigger: the author loads DATABASE_URL from `.env`, and the edited cell buffers geopandas points in memory. With
`--api-key`, the variable is API_KEY and the cell uses rasterio. The bundle includes the inputs.
Cause: every match of `select_variables` counted as a read, such as DATABASE_* for the file name of
`pyproj/database.*.so`. API_KEY is among GDAL's constants, but only as an open option.
Control: the variable has another name.
"""

# cases: default --api-key
# requires: geopandas pyproj python-dotenv rasterio

import sys

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import replace_text, run_in, write_file, write_notebook

VARIABLE_NAME = "DATABASE_URL"
SOURCES = [
    "from dotenv import load_dotenv\nis_loaded = load_dotenv('.env')",
    "import pandas as pd\nvalues = pd.read_csv('input.csv').t",
    "threshold = 1",
    "import geopandas as gpd\nprint(round(gpd.points_from_xy(values, values).buffer(threshold).bounds[0][2]) - 10)",
]
if "--api-key" in sys.argv:
    VARIABLE_NAME = "API_KEY"
    SOURCES[3] = "import rasterio\nrasterio.crs.CRS.from_epsg(4326)\nprint(threshold)"


def run_scenario(workspace, is_control):
    author, partner = (
        workspace.start_site(name, store_count=1, worker_count=1) for name in ("author", "partner")
    )
    write_file(author.directory / "input.csv", "t\n10\n26\n")
    write_file(
        author.directory / ".env", f"{'ZANTHE_LOGIN' if is_control else VARIABLE_NAME}=correct-horse\n"
    )
    author.require_output(write_notebook(author.directory / "heat.ipynb", SOURCES), "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle", "--allow-env=*", "--with-inputs")
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    replace_text(partner.directory / "heat.ipynb", "threshold = 1", "threshold = 2")
    run = partner.run_notebook(partner.directory / "heat.ipynb")
    expected, actual = (0, "2"), (run.returncode, run.stdout.strip())
    return expected, actual, actual == expected


run_in(Sites, run_scenario, IS_CONTROL)
