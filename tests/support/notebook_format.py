"""nbformat, imported in 0.2 s instead of 3 s (journal/ci-duration.md).

JupyterLab installs rfc3987_syntax. jsonschema then imports that, which compiles grammars for IRIs.
No notebook schema has one.
"""

import sys

sys.modules["rfc3987_syntax"] = None
try:
    import nbformat as nbformat
finally:
    del sys.modules["rfc3987_syntax"]
