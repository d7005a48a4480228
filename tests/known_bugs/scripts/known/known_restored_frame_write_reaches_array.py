"""A write to a restored frame reaches an array from `.values`, where a fresh run copies first.

Trigger: `before = frame.t.values`, and a cell that displays `frame.t`, which `Out` then holds. An edited cell writes
  to the frame and sums `before`.
Cause: notebook/variables/frame_references.py `list_block_references` links only the frames that variables hold.
--control prints the column's length instead of displaying it.
"""

from harness import IS_CONTROL, Run, compare_with_reference

CELLS = [
    "import pandas as pd\nframe = pd.DataFrame({'t': [1.0, 2.0, 3.0]})\nbefore = frame.t.values",
    "print(len(frame.t))" if IS_CONTROL else "frame.t",
]
compare_with_reference(*(Run([*CELLS, f"frame.loc[0, 't'] = {value}\nprint(before.sum())"]) for value in (100, 200)))
