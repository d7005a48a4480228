"""`%recell update` saves an import cell without the files that the local module read when it was imported.

Trigger: config.py reads settings.json at import. The user adds an import to the first cell, saves, and runs
`%recell update`. From then on, `recell run` and new kernels ignore every edit of settings.json.
Cause: notebook/jupyter/magics.py, `_run_saved_notebook`, clears the steps but leaves the module in `sys.modules`. The
import statement then executes nothing, and is saved as the execution of that cell from the empty state.
"""

from harness import IS_CONTROL, run_scenario


def get_results(site):
    site.write_file("config.py", "import json\nTHRESHOLD = json.load(open('settings.json'))['threshold']\n")
    site.write_file("settings.json", '{"threshold": 30}')
    sources = ["import config", "print(config.THRESHOLD)"]
    site.write_notebook(sources)
    kernel = site.start_kernel()
    kernel.execute_cells(sources)
    sources[0] += "\nimport math"
    site.write_notebook(sources)
    print(site.run_notebook() if IS_CONTROL else kernel.execute_cell("%recell update").output)
    kernel.stop_kernel()
    site.write_file("settings.json", '{"threshold": 35}')
    actual = {
        "new kernel": site.start_kernel().execute_cells(sources).output,
        "recell run": site.run_notebook()[0],
    }
    return dict.fromkeys(actual, "35"), actual


run_scenario(get_results)
