"""An identity for a saved Dask collection that leaves out the tokens in the names of its layers.

A token hashes absolute paths and modification times, or is random, so an equal collection that is built again
has other names. The tasks and the content of their files are in the payload themselves.
"""

import re

from recell.fingerprint.context import Findings
from recell.fingerprint.modules import is_user_module

# A token follows a hyphen, or is a whole string, whose length of 32 is encoded as a space.
# A user may name a layer after a digest that is also data, as in a file name. That occurrence is no token.
_TOKEN = re.compile(rb"[- ]([0-9a-f]{32})(?![./_])")


def normalize_graph_names(pickle: bytes, findings: Findings) -> bytes | None:
    """Return `pickle` with the tokens of its layers numbered in order, or None if they count.

    They count if a task may draw random numbers: only the names then say which collections share a sample.
    """
    if not findings.layer_names or findings.code_objects:
        return None
    if any("random" in name.split(".") or is_user_module(name) for name in findings.modules):
        return None
    tokens = _TOKEN.findall(" ".join(findings.layer_names).encode())
    numbers = {b"-" + token: b"-<token %d>" % index for index, token in enumerate(tokens)}
    # A name without a prefix stands for a token that a layer holds as a whole string.
    bare_names = numbers.keys() & map(str.encode, findings.layer_names)
    numbers |= {b" " + name[1:]: numbers[name] for name in bare_names}
    return _TOKEN.sub(lambda match: numbers.get(match[0], match[0]), pickle)
