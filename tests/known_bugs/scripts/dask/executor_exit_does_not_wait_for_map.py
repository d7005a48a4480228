"""Leaving `with recell.Executor()` does not wait for the calls of `map`, so old files are read.

Trigger: `with Executor() as executor: executor.map(write_file, paths)`, whose results nobody iterates. The next
statement reads the files. `ThreadPoolExecutor` has finished the calls by then. recell has not, and the cell prints the
previous content. The control iterates the results.

Cause: `Executor.map` in client/executor.py does not add its batch to `_pending`, which is all that `shutdown` awaits.
"""

from harness import run_case


def run_scenario(project, is_control):
    project.write_inputs("for index in range(3): np.save(f'part-{index}.npy', 1)")
    cells = [
        "import time\ndef write_part(index):\n    time.sleep(0.5)\n    np.save(f'part-{index}.npy', 100)",
        f"""
        with Executor() as executor:
            {"list" * is_control}(executor.map(write_part, range(3)))
        print('RESULT', sum(int(np.load(f'part-{{index}}.npy')) for index in range(3)))
        """,
    ]
    return (
        project.run_plain(["from concurrent.futures import ThreadPoolExecutor as Executor", *cells]),
        project.run_notebook(["from recell import Executor", *cells]),
    )


if __name__ == "__main__":
    run_case(run_scenario)
