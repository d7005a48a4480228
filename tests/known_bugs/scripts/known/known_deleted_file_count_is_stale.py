"""Whether a file that a cell deletes exists is no input.

Trigger: a cell consumes a marker file with `try: os.remove(...) except FileNotFoundError`, and counts the removals.
Cause: tracing/recording/recorder.py `record_removal` records a successful deletion only as an effect.
--control tests for the file first.
"""

from harness import IS_CONTROL, Run, compare_with_reference

CELL = f"""
import os
count = 0
for name in ["a.new", "b.new"]:
    try:
        {"os.stat(name); " * IS_CONTROL}os.remove(name)
        count += 1
    except FileNotFoundError:
        pass
print(count)
"""
compare_with_reference("touch a.new b.new", Run([CELL]), Run([CELL]))
