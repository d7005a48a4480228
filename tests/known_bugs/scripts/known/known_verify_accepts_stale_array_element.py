"""`verify` passes a stale element of an array whose other element is random.

Cause: an array is compared by its digest, and one that differs between fresh executions is excused whole.
--control keeps the two numbers in separate variables.
"""

from harness import IS_CONTROL, Run, run_scenario

ENVIRONMENT = {"RECELL_IGNORE_PATHS": "{root}/archive"}
NUMBERS = "float(open('{root}/archive/mean.txt').read()), np.random.default_rng().random()"
CELL = f"mean, noise = {NUMBERS}" if IS_CONTROL else f"values = np.array([{NUMBERS}])"


def get_results(site):
    site.run_shell("printf 14.2 > $ROOT/archive/mean.txt")
    site.require_run(Run(["import numpy as np", CELL], ENVIRONMENT))
    site.run_shell("printf 15.9 > $ROOT/archive/mean.txt")
    process = site.run_command("recell", "verify", "analysis.ipynb", **ENVIRONMENT)
    print(process.stderr, process.stdout)
    return "not verified", "not verified" if process.returncode else "verified"


run_scenario(get_results)
