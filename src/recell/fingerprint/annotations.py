"""The annotations of functions and classes, which Python 3.14 evaluates on first use."""

import sys
from typing import Any

# In a class, they hold the function that evaluates its annotations, and that function's result.
DEFERRED_ATTRIBUTES = frozenset({"__annotate_func__", "__annotations_cache__"})

if sys.version_info < (3, 14):

    def get_annotations(definition: Any) -> dict[str, Any]:
        return dict(definition.__annotations__)

else:
    import annotationlib

    def get_annotations(definition: Any) -> dict[str, Any]:
        """They are saved evaluated. If one cannot be, as with an undefined name, all are saved as text."""
        try:
            return annotationlib.get_annotations(definition)
        except Exception:
            return annotationlib.get_annotations(definition, format=annotationlib.Format.STRING)
