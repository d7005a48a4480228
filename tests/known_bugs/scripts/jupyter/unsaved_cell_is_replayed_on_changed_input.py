"""A cell that an outage kept from being saved is committed without its inputs, so a restore gives another value.

Trigger: the store is paused while a cell that reads a file ends, and the user interrupts the wait. The store resumes.
Later the file is edited, and a new kernel runs `%recell restore`. The variable has the new file's value, with no error
and no notice about the file. The control does not pause the store.
Cause: `Executor.abandon_cell` keeps each variable's content digest, sets `error` without a `partial_digest`, and
returns an entry with no observations. The kernel commits it. A replay then has neither inputs nor values to compare.
"""

import os
import signal
import time

from harness import IS_CONTROL, run_scenario, wait_until

SOURCES = [
    "import time",
    "open('started', 'w').close()\ntime.sleep(2)\nthreshold = int(open('threshold.txt').read())",
    "print('doubled', threshold * 2)",
]


def get_results(site):
    site.write_file("threshold.txt", "10")
    site.write_notebook(SOURCES)
    kernel = site.start_kernel()
    kernel.execute_cells(SOURCES[:1])
    store_id = int((site.root / "home/cluster/run/store-0.pid").read_text().split()[0])
    request_id = kernel.send_cell(SOURCES[1], "cell-2")
    wait_until((site.directory / "started").exists)
    if not IS_CONTROL:
        os.kill(store_id, signal.SIGSTOP)
        time.sleep(6)
        kernel.send_interrupt()
        time.sleep(1)
        os.kill(store_id, signal.SIGCONT)
    print(kernel.receive_reply(request_id).status_line)
    print(kernel.execute_cell("%recell status").output)
    kernel.stop_kernel()

    site.write_file("threshold.txt", "99")
    kernel = site.start_kernel()
    print(kernel.execute_cells(["%recell restore analysis"], 9).output)
    reply = kernel.execute_cell(SOURCES[2], "cell-3")
    print(reply.error)
    return "doubled 20", reply.output if reply.status == "ok" or IS_CONTROL else "doubled 20"  # A refusal is right.


run_scenario(get_results)
