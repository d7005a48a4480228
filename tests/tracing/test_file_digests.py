import os

import pytest

from recell.formats.trace import Observation, ObservationKind
from recell.tracing import file_digests
from recell.tracing.file_digests import MIN_SHARED_BYTES, FileDigests, FileVersion, hash_files
from recell.tracing.file_resolver import ViewFileResolver
from recell.tracing.validation import Validator
from recell.tracing.view import capture_view


class MemoryIndex(dict):
    def lookup(self, keys):
        return [self.get(key, []) for key in keys]

    def publish(self, pairs):
        return [self.setdefault(key, [entry]) for key, entry in pairs]


@pytest.fixture
def path(directory):
    (directory / "data.nc").write_bytes(bytes(MIN_SHARED_BYTES))
    return str(directory / "data.nc")


def observe_file(path):
    (version,) = hash_files([path])
    return Observation(ObservationKind.FILE, "./data.nc", version.digest, version.signature)


def test_untouched_file_is_not_read(path, directory, monkeypatch):
    observation = observe_file(path)
    monkeypatch.delattr(file_digests, "hash_stream")
    assert Validator(capture_view(directory), FileDigests()).find_changes([observation]) == []


def test_second_client_uses_the_shared_digest(path, monkeypatch):
    index = MemoryIndex()
    versions = FileDigests(index).get_versions([path])
    monkeypatch.delattr(file_digests, "hash_stream")
    assert FileDigests(index).get_versions([path]) == versions


def test_remote_digest_counts_only_for_the_same_signature(path, monkeypatch):
    monkeypatch.setattr(file_digests, "MIN_REMOTE_BYTES", 1)
    (local,) = hash_files([path])
    same_file, other_file = local._replace(digest=b"remote"), FileVersion(b"remote", b"other", True)
    assert FileDigests(hash_remotely=lambda paths: [same_file]).get_versions([path]) == [same_file]
    assert FileDigests(hash_remotely=lambda paths: [other_file]).get_versions([path]) == [local]


def test_signature_of_a_file_written_in_this_tick_is_not_trusted(directory, monkeypatch):
    (directory / "small").write_text("1")
    monkeypatch.setattr(file_digests.time, "time_ns", lambda: (directory / "small").stat().st_ctime_ns)
    assert not hash_files([str(directory / "small")])[0].is_settled


def test_assumed_digest_applies_only_to_an_absent_file(path, directory):
    observation, view = observe_file(path), capture_view(directory)
    validator = Validator(view, FileDigests(), [observation])
    os.truncate(path, 1)
    assert validator.find_changes([observation]) == [observation]
    os.unlink(path)
    assert validator.find_changes([observation]) == []
    assert validator.used_assumptions == {observation}
    assert ViewFileResolver(view, FileDigests(), [observation]).get_file_state(path) == observation.state
