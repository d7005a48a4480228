"""An option set by one user's IPython startup file is no input, so that user's results are restored for everyone.

Trigger: the author's profile_default/startup has `xr.set_options(arithmetic_join="outer")`. A colleague without that
file runs the same cells, in a kernel or with `recell run`, and gets the outer join.
Cause: the startup file runs before `InteractiveEngine` exists (notebook/jupyter/kernel.py,
`get_interactive_engine`), and `Engine.initial_state` has no settings. A cell that reads the option records it as
having its default value.
"""

from harness import IS_CONTROL, run_scenario

SOURCES = [
    "import xarray as xr",
    "model = xr.DataArray([1.0, 2.0], coords={'year': [2000, 2001]})",
    "observed = xr.DataArray([1.0, 2.0], coords={'year': [2001, 2002]})",
    "print((model - observed).year.values)",
]


def get_results(site):
    startup = "import xarray\n" + ("" if IS_CONTROL else "xarray.set_options(arithmetic_join='outer')\n")
    site.write_file("../author/profile_default/startup/00-options.py", startup)
    site.write_notebook(SOURCES)
    author = site.start_kernel(IPYTHONDIR=str(site.root / "author"))
    author.execute_cells(SOURCES)
    author.stop_kernel()
    actual = {
        "kernel": site.start_kernel().execute_cells(SOURCES).output,
        "recell run": site.run_notebook()[0],
    }
    return dict.fromkeys(actual, site.start_kernel("python3").execute_cells(SOURCES).output), actual


run_scenario(get_results)
