"""A process that a cell forks while another thread's library import starts a program hangs when its own import starts one.

Symptom: a thread imports a library that runs programs at import, and the cell meanwhile forks processes that import another such library.
  Some of them never return from that import. Under ipykernel all finish.
Trigger: the fork falls within the other thread's `Popen`, which takes milliseconds. The script's library runs 3,000 programs, and the cell forks 60 times.
Former cause (verified: exactly the children in which the lock was held hung): tracing/hooks/libraries.py, `_start_program`, holds `_program_mode_lock`
  during an unrecorded `Popen.__init__`. The child inherits the lock without its owner.
--control waits for the thread before it forks.
"""

from tests.support.scenarios.reference import Run, compare_with_reference, install_library
from tests.support.scenarios.script import IS_CONTROL

LIBRARY = "import subprocess\nfor _ in range({}):\n    subprocess.run(['true'])\n"
CELL = f"""
import multiprocessing, threading, time

def import_first_library():
    import first_library

def import_second_library():
    import second_library

def count_hung_processes():
    thread = threading.Thread(target=import_first_library)
    thread.start()
    thread.join({"None" if IS_CONTROL else 0.2})
    processes = [multiprocessing.get_context("fork").Process(target=import_second_library) for _ in range(60)]
    for process in processes:
        process.start()
        time.sleep(0.02)
    deadline = time.monotonic() + 120
    for process in processes:
        process.join(max(0, deadline - time.monotonic()))
    hung_processes = [process for process in processes if process.is_alive()]
    for process in hung_processes:
        process.kill()
    thread.join()
    return len(hung_processes)

print("hung processes:", count_hung_processes())
"""

compare_with_reference(
    install_library("first_library", LIBRARY.format(3000)),
    install_library("second_library", LIBRARY.format(1)),
    Run([CELL]),
)
