"""The random generators of numba's compiled functions, which are separate from numpy's."""

from typing import Any

# The module that holds the generators of compiled functions, and the functions that return their addresses.
NUMBA_GENERATORS = "numba._helperlib"
_NUMBA_GETTER_NAMES = ("rnd_get_np_state_ptr", "rnd_get_py_state_ptr")


def read_numba_states(helpers: Any) -> dict[str, tuple[int, int]]:
    """Return the position and one word of each of numba's generators. Regenerating changes every word."""
    states = {name: helpers.rnd_get_state(getattr(helpers, name)()) for name in _NUMBA_GETTER_NAMES}
    return {name: (position, words[-1]) for name, (position, words) in states.items()}


def seed_numba_generators(helpers: Any, entropy: bytes) -> None:
    for name in _NUMBA_GETTER_NAMES:
        helpers.rnd_seed(getattr(helpers, name)(), entropy + name.encode())
