"""An edit of a matplotlib style, or of another library's file in the home directory, reran nothing.

A style is edited (--style), a configuration file is created (--zarr, --astropy), or a catalog is added to a
directory that the library lists (--intake). --control makes the edit before the first run.
"""

# cases: --style --zarr --intake --astropy
# requires: astropy intake matplotlib zarr>=3

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL, select_case


def create_write_command(path, text):
    return f"mkdir -p $(dirname ~/{path}); printf '{text}' > ~/{path}"


STYLE_PATH, ZARR_PATH = ".config/matplotlib/stylelib/paper.mplstyle", ".config/zarr/zarr.yaml"
CATALOG = r"sources:\n  {}:\n    driver: csv\n    args: {{urlpath: table.csv}}\n"
INITIAL_COMMAND, EDIT_COMMAND, CELLS = select_case(
    {
        "--style": (
            create_write_command(STYLE_PATH, "font.size: 7"),
            create_write_command(STYLE_PATH, "font.size: 9"),
            ["import matplotlib.pyplot as plt", 'plt.style.use("paper")', 'print(plt.rcParams["font.size"])'],
        ),
        "--zarr": (
            "true",
            create_write_command(ZARR_PATH, "default_zarr_format: 2"),
            ["import zarr", "print(zarr.zeros(2).metadata.zarr_format)"],
        ),
        "--intake": (
            create_write_command(".local/share/intake/era5.yaml", CATALOG.format("era5")),
            create_write_command(".local/share/intake/cmip6.yaml", CATALOG.format("cmip6")),
            ["import intake", "print(sorted(intake.cat))"],
        ),
        "--astropy": (
            "true",
            create_write_command(".astropy/config/astropy.cfg", r"[table]\nauto_colname = band{0}\n"),
            ["import astropy.table", "print(astropy.table.Table([[1]]).colnames)"],
        ),
    }
)

compare_with_reference(
    INITIAL_COMMAND, *([EDIT_COMMAND, Run(CELLS)] if IS_CONTROL else [Run(CELLS), EDIT_COMMAND]), Run(CELLS)
)
