"""A script's task that parses the command line gets the default options, whatever the script was given.

Promise: BRIEF-3 and BRIEF-5. No page lists `sys.argv` as unobserved, and multiprocessing passes it on.
Trigger: a function that the task calls uses `parse_known_args`. The control parses the options into a global.
Cause: a task process keeps the `sys.argv` of its fork server, and the client's is no part of the task's identity.
"""

import sys

from harness import IS_CONTROL, SetupError, run_scenario

SCRIPT = f"""import argparse, recell
def parse_options():
    parser = argparse.ArgumentParser()
    parser.add_argument("--threshold", type=int, default=30)
    return parser.parse_known_args()[0]
options = parse_options()
@recell.task
def count_hot_days():
    return sum(value > {"options" if IS_CONTROL else "parse_options()"}.threshold for value in range(40))
print(count_hot_days(), count_hot_days.submit().result())
"""


def get_results(site):
    site.write_file("count.py", SCRIPT)
    runs = [site.run_command(sys.executable, "count.py", "--threshold", value) for value in ("30", "35")]
    if any(run.returncode for run in runs):
        raise SetupError([run.stderr for run in runs])
    return zip(*(run.stdout.split() for run in runs), strict=True)


run_scenario(get_results)
