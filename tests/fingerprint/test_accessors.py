"""Accessors that a task reaches through no global."""

import pytest

from recell.fingerprint.snapshot import snapshot_function

SOURCE = """
from pandas.api.extensions import *
from xarray import register_datatree_accessor
@register_{kind}_accessor("region_of_{kind}")
class Region:
    def __init__(self, owner): pass
    def get_code(self): return {code}
def run(value): return value.region_of_{kind}.get_code()
"""


@pytest.mark.filterwarnings("ignore:registration of accessor")
@pytest.mark.parametrize("kind", ["dataframe", "index", "series", "datatree"])
def test_edited_accessor_changes_the_identity(kind):
    identities = set()
    for code in (1, 2):
        namespace = {"__name__": "__main__"}
        exec(SOURCE.format(kind=kind, code=code), namespace)
        identities.add(snapshot_function(namespace["run"]).identity)
    assert len(identities) == 2
