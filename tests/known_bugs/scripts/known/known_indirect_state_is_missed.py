"""An edited notebook gives a stale answer, because library state was changed or read indirectly.

--descriptor-flags: an expensive cell changes the flags of a library's descriptor. The control's cell is cheap.
  Cause: only seen changes make an expensive cell part of a library's lineage.
--cache-entry: a cell changes a cached font through an alias of `get_font`. The control names the function.
  Cause: only cells that name the cached function count as changing its entries.
--patch-callable: a cell calls what a library's patch took from a container. The control calls the patch again.
  Cause: only the calls of code that the patch defines or names are counted.
--module-lookup: a library's dependency finds another library in `sys.modules`. The control's library does so itself.
  Cause: only the source of the libraries that a cell uses is searched for such lookups.
"""

from harness import IS_CONTROL, SLEEP, Run, compare_with_reference, install_library, select_case

SPOOL = """
import os
_descriptor = os.memfd_create("spool")
def set_blocking(value): os.set_blocking(_descriptor, value)
def get_blocking(): return os.get_blocking(_descriptor)
"""
FONT = f"{'get_font' if IS_CONTROL else 'loaders[0]'}(findfont('DejaVu Sans'))"
FONT_IMPORTS = "from matplotlib.font_manager import findfont, get_font\nloaders = [get_font]"
LOOKUP = "import sys\ndef get_scale(): return getattr(sys.modules.get('sensors'), 'scale', 1)"
PATCH = """
import codecs, encodings.cp037, os
_descriptor = os.memfd_create("offset")
_encoders = [lambda text, errors="strict": (os.pread(_descriptor, 1, 0), len(text))]
def set_offset(value): os.pwrite(_descriptor, bytes([value]), 0)
def getregentry(): return codecs.CodecInfo(_encoders[0], None)
encodings.cp037.getregentry = getregentry
"""
ENCODING = "encodings.cp037.getregentry().encode('a')[0]" if IS_CONTROL else "'a'.encode('cp037')"
CASES = {
    "--patch-callable": [
        install_library("offsets", PATCH),
        *(
            Run(
                [
                    "import encodings.cp037, offsets",
                    "'a'.encode('cp037');",
                    f"offsets.set_offset({value})",
                    f"print(list({ENCODING}))",
                ]
            )
            for value in (2, 3)
        ),
    ],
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
        Run([FONT_IMPORTS, f"{FONT}.set_size({size}, 72)", f"print({FONT}.load_char(65).height)"]) for size in (20, 40)
    ],
    "--module-lookup": [
        install_library("sensors", "scale = 1\ndef calibrate(value):\n    global scale\n    scale = value"),
        install_library("plugins", LOOKUP),
        install_library(
            "reports", LOOKUP if IS_CONTROL else "import plugins\ndef get_scale(): return plugins.get_scale()"
        ),
        *(
            Run(["import reports, sensors", "sensors.calibrate(3)", f"print({factor} * reports.get_scale())"])
            for factor in (10, 20)
        ),
    ],
}
compare_with_reference(*select_case(CASES))
