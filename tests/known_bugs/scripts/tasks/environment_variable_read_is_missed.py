"""Several ordinary reads of an environment variable by its literal name are no inputs.

Trigger: STUDY_AREA changes, and a task reads it in one of these ways: in a function that `joblib.Parallel` runs; in
a shell script without a suffix or "#!" line; in a script on standard input; in a Makefile; or from `os.environ`
after a `mock.patch.dict(os.environ, ...)` block for another variable.
Cause: tracing/environment/programs.py `find_variable_subjects` scans only arguments and files with known
suffixes, and pool processes have no `os.environ` hooks. tracing/hooks/environ.py `_set_variable` suppresses
later reads of a variable that was assigned, also if the assignment restored the client's value.
Control: every task reads `os.environ["STUDY_AREA"]` directly. Needs joblib, bash and make.
"""

import json

from harness import IS_CONTROL, require_equal, run_case

METHODS = ["joblib", "script", "stdin", "make", "patch"]
PROGRAM = """
    import json, os, subprocess, sys
    from unittest import mock
    import joblib
    import recell

    def get_area():
        return os.environ["STUDY_AREA"]

    @recell.task
    def read_area_in_pool():
        return joblib.Parallel(2)(joblib.delayed(get_area)() for _ in range(2))[0]

    @recell.task
    def read_area(method):
        if method in ("script", "make"):
            return subprocess.check_output(["bash", "job"] if method == "script" else ["make", "-s"], text=True).strip()
        if method == "stdin":
            return subprocess.check_output(["bash"], input="echo $STUDY_AREA", text=True).strip()
        if method == "patch":
            with mock.patch.dict(os.environ, VERBOSE="1"):
                pass
        return get_area()

    refs = [read_area_in_pool.submit() if item == "joblib" else read_area.submit(item) for item in sys.argv[1:]]
    print(json.dumps([ref.result() for ref in refs]))
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    workspace.write_file("job", "echo $STUDY_AREA\n")
    workspace.write_file("Makefile", "all:\n\t@echo $(STUDY_AREA)\n")

    def compute_answers(area):
        workspace.environment["STUDY_AREA"] = area
        output = workspace.run_python("program.py", *(["direct"] * len(METHODS) if IS_CONTROL else METHODS))
        return dict(zip(METHODS, json.loads(output), strict=False))

    require_equal(compute_answers("alps"), dict.fromkeys(METHODS, "alps"), "The first answers")
    return dict.fromkeys(METHODS, "andes"), compute_answers("andes")


run_case(run_scenario)
