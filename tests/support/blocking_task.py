"""A cell that defines a task which blocks until the file `signal_path` exists."""

# The first 40 tasks are quick, so the queues lease the later ones several at a time.
BLOCKING_TASK = """
import os, time, recell

@recell.task
def square(number):
    while number >= 40 and not os.path.exists({signal_path!r}):
        time.sleep(0.05)
    return number**2

square.map(range(40)).result();
"""
