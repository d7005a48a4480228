"""The parts of a file's status that differ at every site, and what an import compares of them."""

import stat

from recell.tracing.files.states import COPIED_MODE_FIELD


def is_equivalent_mode(recorded_state: bytes, present_state: bytes, umask: int) -> bool:
    """Return whether two COPIED_MODE_FIELD states differ only as a transfer under `umask` would make them.

    `import -o` keeps only the owner's execute bit, and creates files with the default mode otherwise.
    """
    prefix = f"{COPIED_MODE_FIELD}=".encode()
    if not (recorded_state.startswith(prefix) and present_state.startswith(prefix)):
        return recorded_state.startswith(prefix)  # The FILE observation checks an absent source.
    recorded, present = (int(state.removeprefix(prefix)) for state in (recorded_state, present_state))
    return not ((recorded ^ present) & stat.S_IXUSR or recorded & ~umask & ~present & 0o444)
