"""lint-imports orders the packages. This checks the modules inside them, with the imports in functions."""

import ast
import graphlib
from pathlib import Path

import pytest

import recell


def iterate_imports(node, includes_annotations):
    """Yield the names that `node` may import at run time, and optionally those for annotations."""
    if isinstance(node, ast.Import):
        yield from (alias.name for alias in node.names)
    elif isinstance(node, ast.ImportFrom):
        yield from (node.module, *(f"{node.module}.{alias.name}" for alias in node.names))
    elif includes_annotations or not (isinstance(node, ast.If) and ast.unparse(node.test) == "TYPE_CHECKING"):
        for child in ast.iter_child_nodes(node):
            yield from iterate_imports(child, includes_annotations)


@pytest.mark.parametrize(("pattern", "includes_annotations"), [("**/*.py", False), ("client/[!_]*.py", True)])
def test_modules_form_no_cycle(pattern, includes_annotations):
    root = Path(recell.__file__).parent
    imports = {
        ".".join(path.relative_to(root.parent).with_suffix("").parts).removesuffix(".__init__"): set(
            iterate_imports(ast.parse(path.read_text()), includes_annotations)
        )
        for path in root.glob(pattern)
    }
    order = list(graphlib.TopologicalSorter(imports).static_order())  # A CycleError names the modules.
    assert order.index("recell.client.refs") < order.index("recell.client.session")
