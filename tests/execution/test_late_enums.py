"""The copy of an enum in a task's result becomes the enum of its module, when that is imported."""

import pytest

from tests.support.notebooks import Project

MODULE_SOURCE = "import enum, functools, os\nos.getenv('SCALE')\nOPTIONS = {}\nclass Unit(enum.Enum):\n  "


@pytest.mark.parametrize(
    ("body", "condition"),
    [
        ("KELVIN = 1\n  def __str__(self): return super().__str__().lower()", "str(member) == 'unit.kelvin'"),
        ("KELVIN = 1, OPTIONS", "member.value[1] is units.OPTIONS"),
        ("KELVIN = 1\n  def __init__(self, _): OPTIONS[0] = self", "member is units.OPTIONS[0]"),
        ("KELVIN = 1\n  def get_options(self): return OPTIONS", "member.get_options() is units.OPTIONS"),
        (
            "KELVIN = 1\n  @functools.cached_property\n  def options(self): return OPTIONS",
            "member.options is units.OPTIONS",
        ),
        (
            "KELVIN = 1\n  @functools.cache\n  def get_options(self): return OPTIONS",
            "member.get_options() is units.OPTIONS",
        ),
    ],
    ids=["super", "shared value", "registered member", "global", "cached property", "cached method"],
)
def test_import_after_a_returned_member_matches_a_plain_import(tmp_path, cluster, body, condition):
    project = Project(tmp_path)
    project.write_file("units.py", MODULE_SOURCE + body)
    cells = [
        "import os, recell",
        "def get_unit():\n  os.environ['SCALE'] = '2'\n  from units import Unit\n  return Unit.KELVIN, Unit",
        "unit, cls = recell.task(get_unit).submit().result()",
        f"import units\nmember = units.Unit.KELVIN\nprint({condition}, cls is units.Unit, unit is member)",
    ]
    assert project.run(cells).texts[-1] == "True True True\n"


def test_import_fails_if_it_changes_the_value_of_a_returned_member(tmp_path, cluster):
    project = Project(tmp_path)
    project.write_file("units.py", MODULE_SOURCE + "KELVIN = [os.getenv('SCALE')]")
    cells = [
        "import os, recell",
        "def get_unit():\n  os.environ['SCALE'] = '2'\n  import units\n  return units.Unit",
        "cls = recell.task(get_unit).submit().result()",
        "cls.KELVIN\ntry:\n  import units\nexcept ImportError as error:\n  print(error)",
    ]
    assert "units.Unit has other values in this process" in project.run(cells).texts[-1]


def test_returned_combination_of_flags_equals_that_of_the_imported_module(tmp_path, cluster):
    project = Project(tmp_path)
    project.write_file("units.py", MODULE_SOURCE.replace("enum.Enum", "enum.Flag") + "A = 1\n  B = 2")
    cells = [
        "import os, recell",
        "def get_units():\n  os.environ['SCALE'] = '2'\n  from units import Unit\n  return ~Unit(0), Unit",
        "both, cls = recell.task(get_units).submit().result()",
        "both\nfrom units import Unit\nprint(both == Unit.A | Unit.B, both)",
    ]
    assert project.run(cells).texts[-1] == "True Unit.A|B\n"
