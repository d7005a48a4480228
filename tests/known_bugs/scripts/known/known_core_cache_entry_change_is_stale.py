"""A call that changes an entry of a core library's cache is missed, in cheap cells too.

Trigger: matplotlib's `get_font` returns a cached font. The cell that calls its `set_size` is edited, and the cell that
  measures a glyph is restored.
Cause: notebook/libraries/internal_writes.py `InternalWrites.take_snapshots` compares cache entries only in
attributes that   the cell assigns.
--control does both in one cell.
"""

from harness import IS_CONTROL, Run, compare_with_reference

FONT = "get_font(findfont('DejaVu Sans'))"


def build_run(size):
    cells = [f"{FONT}.set_size({size}, 72)", f"print({FONT}.load_char(65).height)"]
    return Run(
        [
            "from matplotlib.font_manager import findfont, get_font",
            *(["\n".join(cells)] if IS_CONTROL else cells),
        ]
    )


compare_with_reference("python -c 'import matplotlib.font_manager'", build_run(20), build_run(40))
