"""A cell that gives up on a slow task is saved, so its fallback is restored once the task is fast.

--done polls the future, and --wait uses `concurrent.futures.wait`.
Cause: only an expired timeout of recell's own waits makes the work volatile.
--control uses `result(timeout)`.
"""

from harness import IS_CONTROL, Run, SetupError, run_scenario, select_case

TASK = """
import concurrent.futures, contextlib, os, time, recell

def fetch_mean():
    time.sleep(4 * os.path.exists("{root}/archive/slow"))
    return 14.2
"""
WAITS = {"--done": "time.sleep(2)", "--wait": "concurrent.futures.wait([future], 2)"}
CELL = f"""
with recell.Executor() as executor:
    executor.submit(abs, 1).result()
    future = executor.submit(fetch_mean)
    with contextlib.suppress(TimeoutError):
        {"future.result(2)" if IS_CONTROL else select_case(WAITS)}
    print(future.result() if future.done() else "fallback")
del executor, future
"""


def get_results(site):
    run = Run([TASK, CELL], {"RECELL_IGNORE_PATHS": "{root}/archive"})
    site.run_shell("touch $ROOT/archive/slow")
    if site.require_run(run).output != "fallback":
        raise SetupError("the first run did not give up")
    site.run_shell("rm $ROOT/archive/slow")
    return "14.2", site.execute_run(run).format_answer()


run_scenario(get_results)
