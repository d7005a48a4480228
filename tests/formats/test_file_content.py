"""`hash_file`, which imports its modules at its first call."""

import subprocess
import sys

SCRIPT = """
import os, signal, sys, threading, time
from recell.formats.file_content import hash_file

class SlowFinder:
    def find_spec(self, name, *arguments):
        if name == "recell.formats.merkle" and not is_importing.is_set():
            is_importing.set()
            time.sleep(0.3)

is_importing = threading.Event()
sys.meta_path.insert(0, SlowFinder())
threading.Thread(target=hash_file, args=[sys.executable]).start()
is_importing.wait()
if not os.fork():
    signal.alarm(3)
    hash_file(sys.executable)
    os._exit(0)
sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
"""


def test_fork_during_another_threads_first_call_can_hash():
    assert subprocess.run([sys.executable, "-c", SCRIPT], timeout=60).returncode == 0
