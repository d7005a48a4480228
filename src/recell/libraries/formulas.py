"""The functions that formula libraries use for a name that the caller's scope does not define."""

import builtins

_COMMON_NAMES = {"C", "Diff", "Helmert", "I", "Poly", "Q", "Sum", "Treatment"}
_COMMON_NAMES |= {"bs", "cc", "center", "cr", "scale", "standardize"}
# tests/fingerprint/test_function_snapshots.py compares them with the installed libraries.
FORMULA_FUNCTIONS = {
    "formulaic": _COMMON_NAMES
    | {"contr", "cs", "exp", "exp10", "exp2", "hashed", "lag", "log", "log10", "log2", "np", "poly"},
    "patsy": _COMMON_NAMES | {"ContrastMatrix", "te"},
}


def list_fallback_names(distributions: set[str]) -> frozenset[str]:
    """Return the functions that a formula of one of `distributions` finds without its caller's globals."""
    if not (names := [FORMULA_FUNCTIONS[name] for name in distributions & FORMULA_FUNCTIONS.keys()]):
        return frozenset()
    items = vars(builtins).items()
    python_names = (name for name, value in items if getattr(value, "__module__", "") == "builtins")
    return frozenset(filter(str.islower, python_names)).union(*names)
