"""A cell that uses a callable which a library's patch returned earlier does not count as a user of that library.

Trigger: a library (written for this case) patches a codec's factory. The codec cache keeps the callable that it
returned, and that callable reads state that the watch cannot see. The cell that sets the state is edited.
Cause: tracing/library_state/plugins.py `PluginCalls.find_uncalled_plugins` counts only calls of the patch itself.
--control calls the patch in the reading cell.
"""

from tests.support.scenarios.reference import Run, compare_with_reference, install_library
from tests.support.scenarios.script import IS_CONTROL

LIBRARY = """
import encodings.cp037, os
_descriptor = os.memfd_create("offset")
_original = encodings.cp037.getregentry
def set_offset(value): os.pwrite(_descriptor, bytes([value]), 0)
def getregentry():
    import codecs
    return codecs.CodecInfo(lambda text, errors="strict": (os.pread(_descriptor, 1, 0), len(text)), None)
encodings.cp037.getregentry = getregentry
"""
READER = "encodings.cp037.getregentry().encode('a')[0]" if IS_CONTROL else "'a'.encode('cp037')"
compare_with_reference(
    install_library("offsets", LIBRARY),
    *(
        Run(
            [
                "import encodings.cp037, offsets",
                "'a'.encode('cp037');",
                f"offsets.set_offset({value})",
                f"print(list({READER}))",
            ]
        )
        for value in (2, 3)
    ),
)
