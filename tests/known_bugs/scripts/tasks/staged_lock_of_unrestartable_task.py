"""A lock file excludes nobody if its task holds a lock in an ignored directory, so updates are lost.

Trigger: each task creates a marker exclusively in an ignored directory, locks `counter.lock` and increments a file.
Cause: such a task may not start again without staging, so it continues with the lock on its private file.
Control: the tasks create no marker.
"""

from harness import IS_CONTROL, run_case

PROGRAM = """
    import fcntl, os, sys, time
    import recell

    @recell.task
    def increment_counter(index, marker_directory):
        if marker_directory:
            open(f"{marker_directory}/{index}", "x").close()
        with open("counter.lock", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            with open("counter.txt", "r+") as file:
                count = int(file.read())
                time.sleep(0.5)
                file.seek(0)
                file.write(str(count + 1))

    increment_counter.map(range(8), marker_directory=sys.argv[1]).result()
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    workspace.write_file("counter.txt", "0")
    workspace.run_python("program.py", "" if IS_CONTROL else workspace.ignored_directory)
    return "8", workspace.read_file("counter.txt")


run_case(run_scenario)
