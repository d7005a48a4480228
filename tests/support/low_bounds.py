"""As `sitecustomize`, sets each integer `MAX_` constant of the client side to 1 when its module loads.

A new constant is included unless it is added to FIXED_NAMES.
"""

import re
from importlib.machinery import SourceFileLoader

_MODULE_NAME = re.compile(r"recell\.(client|fingerprint|libraries|notebook|tracing)\..*")
# Linux, S3, CPython or a stored format sets these, or they refuse ordinary work when they are low.
FIXED_NAMES = {
    "MAX_ATTEMPT_COUNT",
    "MAX_CHUNK_SIZE",
    "MAX_DESCRIPTOR_COUNT",
    "MAX_LINK_COUNT",
    "MAX_LINK_DEPTH",
    "MAX_MESSAGE_SIZE",
    "MAX_RECORD_SIZE",
    "MAX_STRING_SIZE",
    "MAX_THREAD_ID",
    "MAX_RESTARTS",
    "MAX_RETRY_COUNT",
    "MAX_TRANSIENT_RETRY_COUNT",
    "MAX_FINE_TICK_NS",
    "MAX_FINE_WRITER_SKEW_NS",
    "MAX_WRITER_SKEW_NS",
    "MAX_ENTRY_AGE",
}
_ASSIGNMENT = re.compile(rb"^(_?(MAX_\w+))(?:: \w+)? = [\d_* <]+?(?: +#.*)?$", re.MULTILINE)
_get_code = SourceFileLoader.get_code


def _lower_bound(match):
    return match[0] if match[2].decode() in FIXED_NAMES else match[1] + b" = 1"


def _get_lowered_code(loader, name):
    """The source is changed, because default arguments and other constants copy the values."""
    if _MODULE_NAME.fullmatch(name):
        source, count = _ASSIGNMENT.subn(_lower_bound, loader.get_data(loader.path))
        if count:
            return compile(source, loader.path, "exec", dont_inherit=True)
    return _get_code(loader, name)


if __name__ == "sitecustomize":
    SourceFileLoader.get_code = _get_lowered_code
