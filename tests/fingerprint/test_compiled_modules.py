"""A compiled local module is not shipped, so the loading process must have the same build."""

import sys
import types

import pytest

from recell.fingerprint.values import deserialize, serialize
from recell.formats.errors import SerializationError


def test_another_build_is_refused(tmp_path, monkeypatch):
    module, path = types.ModuleType("compiled_model"), tmp_path / "compiled_model.so"
    module.__file__ = str(path)
    monkeypatch.setitem(sys.modules, module.__name__, module)
    path.write_bytes(b"first build")
    frames = serialize(module).frames
    assert deserialize(frames) is module
    path.write_bytes(b"second build")
    with pytest.raises(SerializationError, match="Use the same build"):
        deserialize(frames)
