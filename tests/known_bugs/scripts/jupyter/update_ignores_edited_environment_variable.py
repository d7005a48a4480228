"""`%recell update` after an edit of an environment variable keeps the old value in a module, and saves it for everyone.

Trigger: cell 1 sets SCENARIO, and config.py reads it at import. The user edits the scenario and runs `%recell update`.
The kernel, and from then on `recell run`, give the results of the old scenario.
Cause: as in update_saves_import_without_its_inputs.py. `_run_saved_notebook` leaves the module in `sys.modules`, so the
import executes nothing, but it is saved with the new value of SCENARIO as its input.
"""

from harness import IS_CONTROL, run_scenario


def get_results(site):
    site.write_file("config.py", "import os\nSCENARIO = os.environ['SCENARIO']\n")
    sources = ["import os\nos.environ['SCENARIO'] = 'ssp126'", "import config", "print(config.SCENARIO)"]
    site.write_notebook(sources)
    kernel = site.start_kernel()
    kernel.execute_cells(sources)
    sources[0] = sources[0].replace("ssp126", "ssp585")
    site.write_notebook(sources)
    if not IS_CONTROL:
        print(kernel.execute_cell("%recell update").output)
    kernel.stop_kernel()
    return "ssp585", site.run_notebook()[0]


run_scenario(get_results)
