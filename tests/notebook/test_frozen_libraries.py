"""Exempting libraries from cyclic garbage collection."""

from tests.support.notebooks import Project


def test_data_created_before_a_large_import_stays_collectable(cluster, tmp_path):
    cells = [
        "import argparse, gc, numpy, weakref",
        "node = argparse.Namespace()\nnode.parent = node\nweakref.finalize(node, print, 'finalized')\n"
        "import pandas\ndel node\ngc.collect();",
    ]
    assert Project(tmp_path).run(cells).texts[1] == "finalized\n"
