"""`%%recell force` on an edited cell reuses the tasks that are nested in a volatile task.

Cause: a volatile task has no entry, so its nested tasks are unknown until the cell has run once with that source.
--control has a saved parent.
"""

from harness import IS_CONTROL, Run, run_scenario

ENVIRONMENT = {"RECELL_IGNORE_PATHS": "{root}/archive"}
TASKS = f"""
import recell

@recell.task
def read_mean():
    return open("{{root}}/archive/mean.txt").read()

@recell.task(cache={IS_CONTROL})
def get_mean():
    return read_mean.submit().result()
"""


def get_results(site):
    site.run_shell("printf 14.2 > $ROOT/archive/mean.txt")
    site.require_run(Run([TASKS, "print(get_mean.submit().result())"], ENVIRONMENT))
    site.run_shell("printf 15.9 > $ROOT/archive/mean.txt")
    forced_cell = "%%recell force\nprint('mean', get_mean.submit().result())"
    return "mean 15.9", site.execute_run(Run([TASKS, forced_cell], ENVIRONMENT)).format_answer()


run_scenario(get_results)
