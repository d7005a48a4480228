"""Editing a class of a local module reruns no cell that reaches the class through `Base.__subclasses__()`.

Trigger: `indices.compute_all` loops over `Index.__subclasses__()`; edit a subclass's threshold in `indices.py`.
Cause: notebook/variables/parts.py `hash_variable_parts` hashes `indices.compute_all` with the globals that it
names. The subclasses are not among them, and `AccessTracker.handle_code` handles `__subclasses__` only for the
notebook's own variables.
Control: the function names the subclass.
"""

import sys

from harness import Run, check_scenarios

classes = "[HotDays]" if "--control" in sys.argv else "Index.__subclasses__()"
SETUP = f"""cat > indices.py <<'END'
class Index:
    pass

class HotDays(Index):
    def compute(self, values):
        return sum(value > 30 for value in values)

def compute_all(values):
    return {{cls.__name__: cls().compute(values) for cls in {classes}}}
END"""
cells = ["import indices", "print(indices.compute_all(range(40)))"]
check_scenarios({"subclasses": [SETUP, Run(cells), "sed -i 's/> 30/> 35.0/' indices.py", Run(cells)]})
