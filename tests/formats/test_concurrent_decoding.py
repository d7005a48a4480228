"""Threads may decode a type for the first time together, which crashes msgspec before 0.23."""

import subprocess
import sys

SCRIPT = """
import sys, threading, msgspec
sys.setswitchinterval(1e-5)
inner_value = {f"field{index}": [] for index in range(20)}
data = msgspec.json.encode(dict.fromkeys("abc", inner_value))
for _ in range(400):
    inner_type = msgspec.defstruct("Inner", [(name, list[tuple[int, str]]) for name in inner_value])
    options = {"type": msgspec.defstruct("Outer", [(name, inner_type) for name in "abc"])}
    threads = [threading.Thread(target=msgspec.json.decode, args=[data], kwargs=options) for _ in range(3)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
"""


def test_threads_decode_a_new_type_concurrently():
    process = subprocess.run([sys.executable, "-c", SCRIPT], capture_output=True, text=True, timeout=300)
    assert (process.returncode, process.stderr) == (0, "")
