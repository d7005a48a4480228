"""lint-imports orders the packages. This checks the modules inside them, with the imports in functions."""

import ast
import graphlib
from pathlib import Path

import recell


def iterate_imports(node):
    """Yield the names that `node` may import at run time."""
    if isinstance(node, ast.Import):
        yield from (alias.name for alias in node.names)
    elif isinstance(node, ast.ImportFrom):
        yield from (node.module, *(f"{node.module}.{alias.name}" for alias in node.names))
    elif not (isinstance(node, ast.If) and ast.unparse(node.test) == "TYPE_CHECKING"):
        for child in ast.iter_child_nodes(node):
            yield from iterate_imports(child)


def test_modules_form_no_cycle():
    root = Path(recell.__file__).parent
    imports = {
        ".".join(path.relative_to(root.parent).with_suffix("").parts).removesuffix(".__init__"): set(
            iterate_imports(ast.parse(path.read_text()))
        )
        for path in root.rglob("*.py")
    }
    order = list(graphlib.TopologicalSorter(imports).static_order())  # A CycleError names the modules.
    assert order.index("recell.client.refs") < order.index("recell.client.session")
