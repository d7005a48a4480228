"""`verify` succeeds although a number is stale, because its line also has a timing.

Trigger: `print(f"mean {...} in {elapsed} s")`. To make the mean stale by a documented means, its file is under
  RECELL_IGNORE_PATHS.
Cause: notebook/verification/verifier.py `_explain_differences` excuses a whole line (comparison.py `_split_lines`)
if it varies.
--control prints the timing on its own line.
"""

from harness import IS_CONTROL, Run, run_scenario

ENVIRONMENT = {"RECELL_IGNORE_PATHS": "{root}/archive"}
SEPARATOR = "\n" if IS_CONTROL else " "
CELL = f"""
start_time = time.perf_counter()
print("mean " + open("{{root}}/archive/mean.txt").read(), f"in {{time.perf_counter() - start_time}} s", sep={SEPARATOR!r})
"""  # noqa: E501


def get_results(site):
    site.run_shell("printf 14.2 > $ROOT/archive/mean.txt")
    site.require_run(Run(["import time", CELL], ENVIRONMENT))
    site.run_shell("printf 15.9 > $ROOT/archive/mean.txt")
    process = site.run_command("recell", "verify", "analysis.ipynb", **ENVIRONMENT)
    print(process.stderr, process.stdout)
    return "not verified", "not verified" if process.returncode else "verified"


run_scenario(get_results)
