"""A script's non-daemon threads fail or hang if the main thread ends while they use tasks.

Trigger: the script starts three threads that submit and read tasks, and leaves the joining to the interpreter.
Cause: client/session.py registers `close_session` with `threading._register_atexit`, which runs before
non-daemon threads are joined. They get "The store client is closed", or wait for a stopped event loop.
Control: the main thread joins the threads.
"""

import subprocess
import sys

from harness import IS_CONTROL, run_case

PROGRAM = """
    import os, sys, threading, time
    import recell

    @recell.task
    def create_block(member, step):
        time.sleep(0.3)
        return bytes([member, step]) * 50_000

    def run_member(member):
        for step in range(4):
            create_block.submit(member, step).result()
            os.write(1, b".")
            has_result.set()

    has_result = threading.Event()
    threads = [threading.Thread(target=run_member, args=[member]) for member in range(3)]
    for thread in threads:
        thread.start()
    has_result.wait()
    for thread in threads if sys.argv[1] == "join" else ():
        thread.join()
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    client = workspace.start_process(sys.executable, "program.py", "join" if IS_CONTROL else "exit")
    has_exited = True
    try:
        stdout, stderr = client.communicate(timeout=60)
    except subprocess.TimeoutExpired:
        client.kill()
        has_exited, (stdout, stderr) = False, client.communicate()
    print("stderr:", stderr[-200:])
    return {"results": 12, "exited": True}, {"results": len(stdout), "exited": has_exited}


run_case(run_scenario)
