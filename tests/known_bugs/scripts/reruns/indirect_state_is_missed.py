"""An edited notebook gives a stale answer, because library state was changed or read indirectly.

--descriptor-flags: an expensive cell changes the flags of a library's descriptor. The control's cell is cheap.
  Cause: only seen changes make an expensive cell part of a library's lineage.
--cache-entry: a cell changes a cached font through an alias of `get_font`. The control names the function.
  Cause: only cells that name the cached function count as changing its entries.
"""

from tests.support.scenarios.reference import SLEEP, Run, compare_with_reference, install_library
from tests.support.scenarios.script import IS_CONTROL, select_case

SPOOL = """
import os
_descriptor = os.memfd_create("spool")
def set_blocking(value): os.set_blocking(_descriptor, value)
def get_blocking(): return os.get_blocking(_descriptor)
"""
FONT = f"{'get_font' if IS_CONTROL else 'loaders[0]'}(findfont('DejaVu Sans'))"
FONT_IMPORTS = "from matplotlib.font_manager import findfont, get_font\nloaders = [get_font]"
CASES = {
    "--descriptor-flags": [
        install_library("spool", SPOOL),
        *(
            Run(
                [
                    "import spool, time",
                    f"spool.set_blocking({value})" + ("" if IS_CONTROL else SLEEP),
                    "print(spool.get_blocking())",
                ]
            )
            for value in (True, False)
        ),
    ],
    "--cache-entry": [
        Run([FONT_IMPORTS, f"{FONT}.set_size({size}, 72)", f"print({FONT}.load_char(65).height)"])
        for size in (20, 40)
    ],
}
compare_with_reference(*select_case(CASES))
