"""An edit of a matplotlib style, or of another library's file in the home directory, reruns nothing.

Symptom: after the edit, every cell that uses the library is restored with its old output and figures. The exit
status is 0, and there is no notice.

--style    `~/.config/matplotlib/stylelib/paper.mplstyle` is edited, and a cell has `plt.style.use("paper")`.
--zarr     `~/.config/zarr/zarr.yaml` is created.
--intake   A catalog is added to `~/.local/share/intake`.
--astropy  `~/.astropy/config/astropy.cfg` is created.

--control makes the same edit before the first run.

Causes (read from the code): `PathPolicy._is_application_state` (tracing/recording/policy.py) ignores
`~/.config/matplotlib`, and CONFIGURATION_READERS stands in only for `matplotlibrc`. For the other libraries,
`LibraryCaches.inherit_observations` passes on to later users only the files that were opened. Listings and
failed probes are not passed on, and those in a library's directory are no input even of the importing cell.
"""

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
