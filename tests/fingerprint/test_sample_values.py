"""Digests of sample values are distinct, repeatable across processes and stable across restoration."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from recell.fingerprint.context import DecodingContext, decode_frames
from recell.fingerprint.values import serialize
from tests.support.sample_values import EXPRESSIONS, PRELUDE
from tests.support.serialization import compute_digest, copy_frames, copy_value, execute_cell

DIGEST_SCRIPT = """
import json
from tests.support.sample_values import EXPRESSIONS, PRELUDE
from tests.support.serialization import compute_digest, execute_cell
execute_cell(PRELUDE, globals())
print(json.dumps({source: compute_digest(eval(source)) for source in EXPRESSIONS[::int(sys.argv[1])]}))
"""


@pytest.mark.parametrize("expression", EXPRESSIONS)
def test_digest_survives_restoration(expression):
    value = eval(expression, execute_cell(PRELUDE))
    expected = compute_digest(value)
    rebuilt = decode_frames(copy_frames(serialize(value)), DecodingContext(is_isolated=True))
    assert type(rebuilt).__qualname__ == type(value).__qualname__
    assert compute_digest(rebuilt) == expected
    assert compute_digest(copy_value(value)) == expected
    assert compute_digest(value) == expected
    if " at 0x" not in repr(value) and not isinstance(value, set):
        assert repr(rebuilt) == repr(value)


def test_digests_are_distinct_and_independent_of_process(tmp_path):
    def compute_digests(user, hash_seed, step):
        (tmp_path / user).mkdir()
        overrides = {"PYTHONHASHSEED": hash_seed, "USER": user, "PYTHONPATH": str(Path(__file__).parents[2])}
        command = [sys.executable, "-c", DIGEST_SCRIPT, step]
        return json.loads(subprocess.check_output(command, cwd=tmp_path / user, env=os.environ | overrides))

    first, second = compute_digests("alice", "1", "1"), compute_digests("bob", "2", "-1")
    assert [source for source in EXPRESSIONS if first[source] != second[source]] == []
    assert len(set(first.values())) == len(EXPRESSIONS)
