"""A function that is passed as an argument is another object, with other globals, than the one that the task names.

Trigger: a local module `physics` has `compute_flux` and `SETTINGS`. A task receives `physics.compute_flux`,
and either sets `physics.SETTINGS` before it calls the argument, or looks the argument up in a table of the
module. A local call and `ProcessPoolExecutor` agree. The task's wrong answers are saved.
Cause: client/capture.py serializes each argument by value, apart from the function's snapshot.
fingerprint/functions.py `create_function` and fingerprint/scope_decoding.py `create_scope` then build a second
function and module. Only classes are matched with the snapshot's (fingerprint/classes.py `create_class`).
Control: the argument is the function's name.
"""

from harness import IS_CONTROL, run_case

MODULE = """
    SETTINGS = {"albedo": 0.25}

    def compute_flux():
        return 100 * (1 - SETTINGS["albedo"])

    UNITS = {compute_flux: "W/m2"}
"""
PROGRAM = """
    import concurrent.futures, sys
    import physics
    import recell

    def run_experiment(function, albedo):
        function = physics.compute_flux if function == "compute_flux" else function
        physics.SETTINGS["albedo"] = albedo
        return function(), physics.UNITS.get(function, "unknown")

    function = "compute_flux" if sys.argv[2] == "name" else physics.compute_flux
    executor_class = recell.Executor if sys.argv[1] == "recell" else concurrent.futures.ProcessPoolExecutor
    with executor_class(1) as executor:
        print(list(executor.map(run_experiment, [function] * 2, [0.5, 0.75])))
"""


def run_scenario(workspace):
    workspace.write_file("physics.py", MODULE)
    workspace.write_file("program.py", PROGRAM)
    kind = "name" if IS_CONTROL else "function"
    return workspace.run_python("program.py", "processes", kind), workspace.run_python("program.py", "recell", kind)


run_case(run_scenario)
