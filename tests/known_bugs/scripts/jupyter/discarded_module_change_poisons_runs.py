"""After `%recell update` or `undo`, a discarded cell's change to a local module stays, and is saved for everyone.

Trigger: run `config.THRESHOLD = 35` in a scratch cell, delete that cell, and run `%recell update` (or `%recell undo`).
The next cell computes with 35 and is saved under the state in which config.py says 30. `recell run` of the notebook,
which has no 35 anywhere, restores that result.
Cause: notebook/runtime.py, `Runtime.synchronize_process`, loads only `state.external_names`. An external variable
that left the state in `Engine.truncate_steps` is not reset to its value after the import, and the cell records no
read of it.
"""

from harness import IS_CONTROL, run_scenario


def get_results(site):
    site.write_file("config.py", "THRESHOLD = 30\n")
    expected, actual = {}, {}
    for command in ("update", "undo"):
        sources = ["import config", f"print('{command}', sum(t > config.THRESHOLD for t in range(40)))"]
        site.write_notebook(sources)
        kernel = site.start_kernel()
        kernel.execute_cells(sources[:1])
        kernel.execute_cell("unused = 35" if IS_CONTROL else "config.THRESHOLD = 35", "scratch")
        print(kernel.execute_cell(f"%recell {command}").output)
        kernel.execute_cell(sources[1], "cell-2")
        kernel.stop_kernel()
        expected[command], actual[command] = f"{command} 9", site.run_notebook()[0]
    return expected, actual


run_scenario(get_results)
