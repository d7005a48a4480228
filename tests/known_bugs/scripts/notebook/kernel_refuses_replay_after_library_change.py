"""The Jupyter kernel asks for a restart if a new cell changed the library of a long cell's unsaved object.

Trigger: a restored cell of over 10 s used a Python library (written for this case) and left a generator. A new cell
changes a setting of the library, and the next reads the generator.
Cause: notebook/cell_execution.py sets `is_replayed_early` only under MAX_SPECULATIVE_DURATION, and a kernel cannot
reset a library.
--control leaves the setting alone.
"""

from tests.support.scenarios.reference import Run, compare_with_reference, install_library
from tests.support.scenarios.script import IS_CONTROL

LIBRARY = "scale = 1\ndef calibrate(value):\n    global scale\n    scale = value\ndef measure(value): return scale * value"
CELLS = ["import sensors, time", "time.sleep(11)\nreadings = (value for value in [sensors.measure(1)])"]
compare_with_reference(
    install_library("sensors", LIBRARY),
    Run(CELLS, interface="kernel"),
    Run(
        [*CELLS, "pass" if IS_CONTROL else "sensors.calibrate(5)", "print(list(readings))"],
        interface="kernel",
    ),
)
