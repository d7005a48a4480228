import pytest

from recell.fingerprint.path_flow import PathKind, is_locator_global, is_locator_parameter
from tests.support.serialization import execute_cell

PRELUDE = """
import os, zlib, numpy as np
from pathlib import Path
def read(name, mode="r"): return open(name, mode).read()
def measure(name): return len(name)
"""
LOCATING_BODIES = [
    "return np.load(path, mmap_mode='r').mean()",
    "with open(path) as file: return file.read()",
    "return read(name=path), os.path.basename(path)",
    "other = Path(path).with_suffix('.txt'); return other.read_text(), other.stem",
    "for year in range(3): np.save(path / f'{year:04d}.npy', [year])",
    "return open(f'{path}/a').read() if os.path.exists(os.path.join(str(path), 'a')) else None",
]
ESCAPING_BODIES = [
    "return path",
    "return zlib.crc32(path.encode())",
    "return measure(path)",
    "return Path(path).parent.parent.name",
    "print(f'reading {path}')",
    "return open('/cache' + path)",
    "return (lambda: len(path))()",
    "other = path if x else x; return len(other)",
    "return len([path][0])",
    "return eval('path')",
    "return f'{path!r}'",
    "for _ in 1, 2: y = len(x); x = path",
    "y = z = path; return len(y)",
    "x, y = path, x; return len(x)",
    "return measure(*[path])",
]


@pytest.mark.parametrize("body", LOCATING_BODIES + ESCAPING_BODIES)
def test_path_is_a_locator_only_if_its_text_cannot_reach_the_result(body):
    expected = body in LOCATING_BODIES
    namespace = execute_cell(f"{PRELUDE}\ndef first(path, x):\n    {body}\ndef second(x):\n    {body}")
    assert is_locator_parameter(namespace["first"], 0, PathKind.BELOW_ROOT) == expected
    assert is_locator_global(namespace["second"], "path", PathKind.BELOW_ROOT) == expected


def test_name_of_a_root_is_not_portable():
    assert not is_locator_parameter(lambda path: path.name, "path", PathKind.ROOT)
    assert is_locator_parameter(lambda path: (path / "a").name, "path", PathKind.ROOT)
