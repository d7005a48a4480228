"""A value that pickles itself is restored whole, or is refused."""

import io
import sys
import types

import pytest
from PIL import Image

from recell.fingerprint.values import serialize
from recell.fingerprint.variables import deserialize_variables, serialize_variables
from recell.formats.errors import SerializationError
from tests.support.notebooks import Project
from tests.support.serialization import compute_digest, copy_frames, copy_value, execute_cell, run_script

LIBRARY_SOURCE = """
import collections, datetime, hashlib, os, sqlite3, threading
import numpy as np

class Catalog:
    def __init__(self, rows, registry=None):
        self.rows, self.registry = list(rows), registry
    def __reduce__(self):
        return Catalog, (self.rows,)

class Slotted:
    __slots__ = ("kept", "__hidden")
    def __init__(self, kept, hidden=0):
        self.kept, self.__hidden = kept, hidden
    def __reduce__(self):
        return Slotted, (self.kept,)

class Doubling(dict):
    def __setitem__(self, key, value):
        super().__setitem__(key, 2 * value)

class Guarded(collections.OrderedDict):
    def __init__(self, limit):
        self.limit = limit
    def __setitem__(self, key, value):
        super().__setitem__(key, min(value, self.limit))

class Measured(np.ndarray):
    def __reduce__(self):
        return np.ndarray.__reduce__(self)

class Locked:
    def __init__(self):
        self.lock = threading.Lock()
    def __reduce__(self):
        return Locked, ()

class Dated(datetime.date):
    pass

class Native:
    def __init__(self):
        self.hasher = hashlib.md5()
    def __reduce__(self):
        return Native, ()

class Deferred:
    def __init__(self):
        self.hasher, self.is_pending = hashlib.md5(), False
    def __getstate__(self):
        return "state"
    def __setstate__(self, state):
        self.hasher, self.is_pending = hashlib.md5(), True

class Reader:
    def __init__(self):
        self.connection = sqlite3.connect(":memory:")
    def __getstate__(self):
        return {"connection": None}

class Action:
    def __init__(self, *call):
        self.call = call
    def __reduce__(self):
        return perform, self.call

def perform(function, *arguments):
    try:
        function(*arguments)
    except OSError:
        pass
    return Action(function, *arguments)

class Owner:
    released = []
    def __getstate__(self):
        return {}
    def __del__(self):
        Owner.released.append(1)

class Pointer:
    def __del__(self):
        pass

class Scratch(threading.local):
    pass

class Search:
    def __init__(self):
        self.scratch = Scratch()
    def __reduce__(self):
        return Search, ()

def amend(value, items=(), **attributes):
    vars(value).update(attributes)
    for key, item in items:
        value[key] = item
    return value
"""


@pytest.fixture
def library(monkeypatch):
    module = types.ModuleType("lossy_library")
    monkeypatch.setitem(sys.modules, module.__name__, module)
    exec(LIBRARY_SOURCE, vars(module))
    return module


def copy_variables(**variables):
    return deserialize_variables(copy_frames(serialize_variables(variables, {}).payload), {})


@pytest.mark.parametrize("copy", [copy_value, lambda value: copy_variables(value=value)["value"]])
@pytest.mark.parametrize(
    ("expression", "probe"),
    [
        ("Catalog([1], {'anomaly': 270})", "value.registry"),
        ("{'nested': [Catalog([], Catalog([], 5))]}", "value['nested'][0].registry.registry"),
        ("Slotted(1, 2)", "value._Slotted__hidden"),
        ("amend(Doubling(), [('a', 1)])", "dict(value)"),
        ("amend(Guarded(5), [('a', 9)])", "dict(value), value.limit"),
        ("amend(np.ones(2).view(Measured), unit='K')", "value.unit, value.tolist()"),
        ("amend(Locked(), count=3)", "value.count, value.lock.locked()"),
        ("amend(Search(), scratch=amend(Scratch(), trial_count=3))", "vars(value.scratch)"),
        ("amend(Dated(2000, 1, 2), note='a')", "value.note, value.day"),
    ],
)
def test_state_that_a_pickle_loses_is_restored(library, copy, expression, probe):
    value = eval(expression, vars(library))
    restored = copy(value)
    assert type(restored) is type(value)
    assert eval(probe, {"value": restored}) == eval(probe, {"value": value})
    assert compute_digest(restored) == compute_digest(value)


def test_state_that_a_pickle_loses_is_part_of_the_identity(library):
    assert compute_digest(library.Catalog([], 270)) != compute_digest(library.Catalog([], 200))


def test_attribute_stays_shared_with_a_variable(library):
    catalog = library.Catalog([1])
    restored = copy_variables(catalog=catalog, rows=catalog.rows)
    assert restored["catalog"].rows is restored["rows"]


@pytest.mark.parametrize(
    ("class_name", "message"), [("Native", "Native.hasher has native state"), ("Reader", "Reader.connection")]
)
def test_unverifiable_value_is_refused_as_a_variable_but_sent_to_a_task(library, class_name, message):
    value = getattr(library, class_name)()
    with pytest.raises(SerializationError, match=message):
        copy_variables(value=value)
    assert type(copy_value(value)) is type(value)


def test_task_value_that_would_lose_data_is_refused(library):
    with pytest.raises(SerializationError, match=r"does not preserve Reader\.page_count"):
        serialize(library.amend(library.Reader(), page_count=3))


def test_users_own_class_decides_what_a_task_receives():
    namespace = execute_cell(LIBRARY_SOURCE + "value = amend(Reader(), page_count=3)")
    assert vars(copy_value(namespace["value"])) == {"connection": None}


@pytest.mark.parametrize("call", ["open, path, 'w'", "os.remove, path", "os.truncate, path, 0"])
def test_saving_and_loading_change_no_file(library, tmp_path, call):
    path = tmp_path / "archive"
    path.write_text("content")
    value = eval(f"Action({call})", vars(library), {"path": str(path)})
    assert copy_variables(value=value)["value"].call == value.call
    with pytest.raises(SerializationError, match="would write to"):
        copy_variables(value=library.amend(value, rows=(row for row in ())))
    assert path.read_text() == "content"


def test_no_trial_copy_releases_a_resource(library):
    value = library.Owner()
    serialize([value, library.Catalog([])])
    with pytest.raises(SerializationError):
        copy_variables(value=value)
    assert library.Owner.released == []


def test_resource_that_a_pickle_leaves_out_is_not_sent_to_a_task(library):
    value = library.Catalog([], library.amend(library.Pointer(), address=2**40))
    with pytest.raises(SerializationError, match=r"does not preserve Catalog\.registry"):
        serialize(value)


def test_native_code_cannot_write_while_a_copy_loads(cluster, tmp_path):
    source = """
        import ctypes, recell

        def reopen(path):
            ctypes.CDLL(None).truncate(path.encode(), 0)
            return Archive(path)

        class Archive:
            def __init__(self, path):
                self.path = path
            def __reduce__(self):
                return reopen, (self.path,)

        print(recell.task(lambda: Archive("archive")).submit().result().path)
    """
    project = Project(tmp_path)
    path = project.write_file("archive", "content")
    assert run_script(project, source) == "archive\n"
    assert path.read_text() == "content"


def test_repair_does_not_replace_an_attribute_beside_native_state(library):
    with pytest.raises(SerializationError, match=r"does not preserve Deferred\.is_pending"):
        serialize(library.Deferred())


@pytest.mark.parametrize("image_format", [None, "png", "bmp"])
def test_task_value_keeps_the_palette_of_an_image(image_format):
    image = Image.new("P", (2, 2), 1)
    image.putpalette([0, 0, 0, 20, 130, 240])
    if image_format:
        image.save(file := io.BytesIO(), image_format)
        image = Image.open(file)
    assert copy_value(image).convert("RGB").getpixel((1, 1)) == (20, 130, 240)


@pytest.mark.parametrize("copy", [copy_value, lambda value: copy_variables(value=value)["value"]])
@pytest.mark.parametrize("slots", ["", "__slots__ = ('label',)"])
@pytest.mark.parametrize(
    ("base", "arguments"),
    [
        ("pathlib.PurePosixPath", "'a/b'"),
        ("numpy.float32", "1.5"),
        ("numpy.str_", "'a'"),
        ("cftime.DatetimeNoLeap", "2000, 1, 2"),
        ("pandas.offsets.MonthEnd", "2"),
    ],
)
def test_subclass_of_an_immutable_type_keeps_its_attributes(copy, slots, base, arguments):
    source = f"import cftime, numpy, pandas, pathlib\nclass Labelled({base}): {slots or 'pass'}\n"
    namespace = execute_cell(f"{source}first, second = Labelled({arguments}), Labelled({arguments})")
    first, second = namespace["first"], namespace["second"]
    object.__setattr__(first, "label", "K")
    object.__setattr__(second, "label", "degC")
    restored = copy(first)
    assert (type(restored).__name__, restored.label, str(restored)) == ("Labelled", "K", str(first))
    assert compute_digest(first) != compute_digest(second)


def test_subclass_that_would_load_as_its_base_is_refused():
    namespace = execute_cell("import pandas\nclass Lead(pandas.Timedelta): pass\nvalue = Lead('1D')")
    with pytest.raises(SerializationError, match="Lead would load as Timedelta"):
        serialize(namespace["value"])
