"""A member of an enum with a mixed-in type keeps the data of that type."""

import datetime
import decimal
import enum

import pytest

from recell.fingerprint.classes import create_enum_member
from recell.fingerprint.context import DecodingContext, decode_frames
from recell.fingerprint.values import serialize
from recell.formats.errors import SerializationError

PRELUDE = """
import abc, collections, dataclasses, datetime, decimal, enum, pathlib
class AbstractType(abc.ABCMeta, enum.EnumType):
    pass
Point = collections.namedtuple("Point", "x y")
@dataclasses.dataclass(slots=True)
class Slotted:
    x: int
class Prefixed(str):
    def __new__(cls, text):
        return super().__new__(cls, "-" + text)
"""


def copy_member(bases, value):
    scope = {"__name__": "__main__"}
    exec(f"{PRELUDE}\nclass Option({bases}):\n    FIRST = {value}", scope)
    return decode_frames(serialize(scope["Option"].FIRST).frames, DecodingContext(is_isolated=True))


@pytest.mark.parametrize(
    ("base", "value", "expression", "expected"),
    [
        ("decimal.Decimal", "'1.5'", "member * 2", 3),
        ("datetime.timedelta", "3", "member.days", 3),
        ("datetime.date", "2020, 1, 2", "member.isoformat()", "2020-01-02"),
        ("datetime.datetime", "2020, 1, 2, 3", "member.hour", 3),
        ("frozenset", "{1, 2}", "sorted(member)", [1, 2]),
        ("set", "{1, 2}", "sorted(member)", [1, 2]),
        ("list", "[1, 2]", "member[:]", [1, 2]),
        ("dict", "{1: 2}", "member[1]", 2),
        ("tuple", "1, 2", "member[:]", (1, 2)),
        ("Prefixed", "'a'", "member[:]", "-a"),
        ("Point", "1, 2", "member.y", 2),
        ("Slotted", "1", "member.x", 1),
        ("", "Point(1, 2)", "member.value.y", 2),
    ],
)
def test_loaded_member_has_its_data(base, value, expression, expected):
    member = copy_member(f"{base}, enum.Enum" if base else "enum.Enum", value)
    assert eval(expression, {"member": member}) == expected
    assert member is type(member).FIRST


@pytest.mark.xfail(raises=SerializationError, strict=True, reason="listed in docs/known-issues.md")
@pytest.mark.parametrize(
    "bases", ["pathlib.PurePosixPath, enum.Enum", "Exception, enum.Enum", "enum.Enum, metaclass=AbstractType"]
)
def test_member_is_loaded_despite_the_reducer_or_metaclass_of_another_base(bases):
    assert copy_member(bases, "'text'").name == "FIRST"


def test_member_whose_data_cannot_be_saved_is_refused():
    with pytest.raises(SerializationError, match="Cannot serialize the enum Option"):
        copy_member("collections.deque, enum.Enum", "[1, 2]")


@pytest.mark.parametrize("value", [decimal.Decimal("1.5"), datetime.timedelta(3), frozenset({1})])
def test_member_saved_without_arguments_takes_its_data_from_its_value(value):
    class Option(type(value), enum.Enum):
        pass

    assert create_enum_member(Option, "FIRST", (), (("_name_", "FIRST"), ("_value_", value))) == value
