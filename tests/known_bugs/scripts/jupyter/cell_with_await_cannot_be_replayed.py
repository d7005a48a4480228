"""A restarted kernel fails at an edited cell that needs the connection of a cell with a top-level `await`.

Promise: the kernel behaves as ipykernel does (docs/jupyter.md). docs/reruns.md#replays does not list this case.
Trigger: a restored cell uses `await` and leaves an object that cannot be saved. The control has no `await`.
Cause: a replay compiles the cell without top-level `await`, which raises SyntaxError. `recell run` goes back instead.
"""

from harness import IS_CONTROL, SetupError, run_scenario

SOURCES = [
    "import asyncio, sqlite3",
    ("" if IS_CONTROL else "await asyncio.sleep(0)\n") + "connection = sqlite3.connect(':memory:')",
    "print(connection.execute('select 1').fetchall())",
]


def get_results(site):
    expected = site.start_kernel("python3").execute_cells(SOURCES).output
    site.write_notebook(SOURCES[:2])
    if site.run_notebook()[1] != ["executed"] * 2:
        raise SetupError("the first run failed")
    site.write_notebook(SOURCES)
    kernel = site.start_kernel()
    kernel.execute_cells(SOURCES[:2])
    reply = kernel.execute_cell(SOURCES[2], "cell-3")
    return expected, reply.output + reply.error


run_scenario(get_results)
