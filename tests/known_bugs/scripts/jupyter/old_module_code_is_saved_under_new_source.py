"""A kernel that still runs a local module's old code saves it under the digest of the edited file.

Cause: notebook/libraries/local_modules.py. `_executed_sources` takes the new text in `load_code` and in
`adopt_edited_sources` (whether or not the extension reloaded anything), although old functions remain in use. The
import cell that `%recell update` executes is saved with the new source digest and the old functions' digests.
"""

from harness import IS_CONTROL, Site, run_scenario

SOURCES = ["import helpers", "print(helpers.get_temperature())"]


def get_temperature_after_fix(site, trigger):
    if trigger == "autoreload" and not IS_CONTROL:
        configuration = "c.InteractiveShellApp.extensions = ['autoreload']\n"
        site.write_file("../ipython/profile_default/ipython_config.py", configuration)
    site.write_file("units.py", "def convert(kelvin):\n    return kelvin - 237\n")
    site.write_file("helpers.py", "from units import convert\ndef get_temperature():\n    return convert(300)\n")
    site.write_notebook(SOURCES)
    kernel = site.start_kernel()
    kernel.execute_cells(SOURCES)
    site.write_file("units.py", "def convert(kelvin):\n    return kelvin - 273\n")
    if trigger == "reload" and not IS_CONTROL:
        kernel.execute_cell("import importlib, units\nimportlib.reload(units);", "scratch")
    kernel.execute_cell("%recell update")
    kernel.stop_kernel()
    return site.run_notebook()[0]


def get_results(site):
    actual = {"reload": get_temperature_after_fix(site, "reload")}
    with Site() as second_site:
        actual["autoreload"] = get_temperature_after_fix(second_site, "autoreload")
    return dict.fromkeys(actual, "27"), actual


run_scenario(get_results)
