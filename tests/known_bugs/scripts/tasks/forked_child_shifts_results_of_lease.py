"""A task's forked child that ends with `sys.exit` reports as a task, so results are saved under other calls.

Trigger: one task of a map calls `os.fork()`; the child ends with `sys.exit(0)`, and the parent waits for it.
A local call returns normally.
Cause: execution/child/task_runner.py `run_task` catches SystemExit in the child too, and
execution/child/task_loop.py `serve_batches` continues there. Both processes write records to one spool, and
execution/worker/lease_run.py `_collect_records` pairs records with tasks by position.
Control: the child ends with `os._exit(0)`.
"""

from harness import IS_CONTROL, run_case

PROGRAM = """
    import os, sys, time
    import recell

    @recell.task
    def compute_square(number, exit_function):
        if number == 20:
            reader, writer = os.pipe()
            if os.fork() == 0:
                os.write(writer, b"400")
                exit_function(0)
            return int(os.read(reader, 3))
        time.sleep(0.002)
        return number**2

    refs = compute_square.map(range(200), exit_function=os._exit if sys.argv[1] == "os" else sys.exit)
    refs.wait(60)
    wrong_values = {}
    for number, ref in enumerate(refs):
        try:
            if ref.result(0) != number**2:
                wrong_values[number] = ref.result()
        except Exception as error:
            wrong_values[number] = type(error).__name__
    print(dict(list(wrong_values.items())[:5]))
"""


def run_scenario(workspace):
    workspace.environment["RECELL_WORKERS"] = "1"
    workspace.write_file("program.py", PROGRAM)
    labels = ("wrong values in run 1", "wrong values in run 2")
    return dict.fromkeys(labels, "{}"), {
        label: workspace.run_python("program.py", "os" if IS_CONTROL else "sys") for label in labels
    }


run_case(run_scenario)
