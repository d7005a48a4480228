"""An interrupted cell is saved as if it had finished, and its truncated result is restored for everyone.

Trigger: one interrupt (the stop button) during `!program`. IPython ends the program, prints ^C and raises
nothing. `os.system` and `except KeyboardInterrupt` behave alike. Running the cell again restores the
truncated file, and so does `recell run`.
Cause: notebook/executor.py, `Executor.stop_cell` and `capture_cell`, know of an interrupt only through
`shell.cell_error`. Nothing makes a cell volatile when SIGINT arrives while it executes.
"""

import time

from harness import IS_CONTROL, run_scenario, wait_until

LOOP = "for year in 1 2 3 4 5 6; do echo $year; sleep 1; done >"
WRITERS = {
    "escape": f"!{LOOP} escape.txt",
    "system": f"import os\nos.system('{LOOP} system.txt');",
    "handler": """import time
with open('handler.txt', 'w') as file:
    try:
        for year in range(6):
            print(year, file=file, flush=True)
            time.sleep(1)
    except KeyboardInterrupt:
        pass
del file""",
}


def get_results(site):
    expected, actual = {}, {}
    for name, writer in WRITERS.items():
        sources = [writer, f"print(len(open('{name}.txt').readlines()), 'years')"]
        site.write_notebook(sources)
        kernel = site.start_kernel()
        request_id = kernel.send_cell(writer, "cell-1")
        wait_until((site.directory / f"{name}.txt").exists)
        if not IS_CONTROL:
            time.sleep(1.3)
            kernel.send_interrupt()
        kernel.receive_reply(request_id)
        expected[name] = {"kernel": "6 years", "recell run": "6 years"}
        actual[name] = {"kernel": kernel.execute_cells(sources).output}
        kernel.stop_kernel()
        actual[name]["recell run"] = site.run_notebook()[0].splitlines()[-1]
    return expected, actual


run_scenario(get_results)
