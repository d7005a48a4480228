"""A task that sets an environment variable and then imports a module gets the module without that setting.

Trigger: (a) a task sets SCENARIO and imports a local module that reads it; (b) a task sets
DASK_ARRAY__CHUNK_SIZE and imports dask.array. The script itself imports neither.
Cause: (a) fingerprint/scopes.py `_capture_import` executes the module in the client at submission and ships its
values; (b) the worker preloads the libraries that a task's code imports, before the task runs.
Control: the client's environment has the variables. Needs dask.
"""

from harness import IS_CONTROL, run_case

PROGRAM = """
    import os, sys
    import recell

    @recell.task
    def read_settings():
        os.environ["SCENARIO"] = "ssp585"
        os.environ["DASK_ARRAY__CHUNK_SIZE"] = "8kB"
        import dask.array
        import settings

        return settings.SCENARIO, dask.array.ones(10_000).npartitions

    print(read_settings() if sys.argv[1] == "local" else read_settings.submit().result())
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    workspace.write_file("settings.py", "import os\nSCENARIO = os.environ.get('SCENARIO', 'historical')\n")
    if IS_CONTROL:
        workspace.environment |= {"SCENARIO": "ssp585", "DASK_ARRAY__CHUNK_SIZE": "8kB"}
    return workspace.run_python("program.py", "local"), workspace.run_python("program.py", "task")


run_case(run_scenario)
