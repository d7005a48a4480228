"""Updates of a file under `fcntl.flock` are lost, and the run succeeds.

Trigger: 16 delayed calls each lock `index.lock`, read `index.json`, add one entry and write it back. This works
under every Dask scheduler. Under recell, the file ends with fewer than 16 entries (or, sometimes, the cell fails
with InputMismatchError). The control adds a `threading.Lock`, which moves the calls to the kernel.

Cause: both the lock file and the rewritten file are staged per task (`tracing/outputs/`), so the next holder
neither waits nor sees the update. The client notices that a task's input changed after it was read and marks the
task volatile, but still publishes its outdated file over the other tasks' updates.
"""

from harness import run_case


def run_scenario(project, is_control):
    project.write_inputs("open('index.json', 'w').write('{}')")
    cells = [
        "import fcntl, json, threading\nthread_lock = threading.Lock()",
        f"""
        def add_entry(index):
            with {"thread_lock, " if is_control else ""}open('index.lock', 'w') as lock_file:
                fcntl.flock(lock_file, fcntl.LOCK_EX)
                with open('index.json') as file:
                    entries = json.load(file)
                entries[index] = index
                with open('index.json', 'w') as file:
                    json.dump(entries, file)

        dask.compute(*[dask.delayed(add_entry)(index) for index in range(16)]);
        """,
        "with open('index.json') as file:\n    print('RESULT entry count', len(json.load(file)))",
    ]
    return project.run_plain(cells), project.run_notebook(cells)


if __name__ == "__main__":
    run_case(run_scenario)
