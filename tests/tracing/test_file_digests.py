import os
import time
import types

import msgspec
import pytest

from recell.formats.errors import StorageFullError
from recell.formats.trace import Observation, ObservationKind
from recell.tracing.files.delegation import MIN_LARGE_FILE_SIZE, HashRequest
from recell.tracing.files.digests import MIN_SHARED_BYTES, FileDigests
from recell.tracing.files.resolver import ViewFileResolver
from recell.tracing.files.serving import hash_requested_ranges
from recell.tracing.observations.assumptions import Assumptions
from recell.tracing.observations.validation import Validator
from recell.tracing.view import capture_view


def serve_request(data):
    parts = hash_requested_ranges(msgspec.msgpack.decode(data, type=HashRequest))
    return None if parts is None else msgspec.msgpack.encode(parts)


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
    (version,) = FileDigests().get_versions([path])
    return Observation(ObservationKind.FILE, "./data.nc", version.digest, version.signature)


def test_untouched_file_is_not_read(path, directory, monkeypatch):
    observation = observe_file(path)
    monkeypatch.delattr(os, "pread")
    assert Validator(capture_view(directory), FileDigests()).find_changes([observation]) == []


def test_second_client_uses_the_shared_digest(path, monkeypatch):
    index = MemoryIndex()
    versions = FileDigests(index).get_versions([path])
    monkeypatch.delattr(os, "pread")
    assert FileDigests(index).get_versions([path]) == versions


def test_remote_digest_counts_only_for_the_same_signature(path, directory):
    (directory / "else.nc").write_bytes(b"x" * MIN_LARGE_FILE_SIZE)
    os.truncate(path, MIN_LARGE_FILE_SIZE)
    responses = []

    def get_versions(worker_name):
        def send_hashes(requests):
            responses[:] = [serve_request(request.replace(b"data.nc", worker_name)) for request in requests]
            return responses

        workers = types.SimpleNamespace(is_worker=False, send_hashes=send_hashes)
        return FileDigests(workers=workers).get_versions([path])

    expected = FileDigests().get_versions([path])
    assert get_versions(b"data.nc") == expected and responses[0]
    assert get_versions(b"else.nc") == expected and responses == [None]


def test_signature_of_a_file_written_in_this_tick_is_not_trusted(directory, monkeypatch):
    (directory / "small").write_text("1")
    monkeypatch.setattr(time, "time_ns", lambda: (directory / "small").stat().st_ctime_ns)
    assert not FileDigests().get_versions([str(directory / "small")])[0].is_settled


def test_assumed_digest_applies_only_to_an_absent_file(path, directory):
    observation, view = observe_file(path), capture_view(directory)
    validator = Validator(view, FileDigests(), Assumptions([observation]))
    os.truncate(path, 1)
    assert validator.find_changes([observation]) == [observation]
    os.unlink(path)
    assert validator.find_changes([observation]) == []
    assert validator.used_assumptions == {observation}
    assert ViewFileResolver(view, FileDigests(), [observation]).get_file_states([path]) == [observation.state]


def test_digest_that_a_full_store_refuses_is_still_returned(path):
    class FullIndex(MemoryIndex):
        def publish(self, pairs):
            raise StorageFullError("full")

    assert FileDigests(FullIndex()).get_versions([path]) == FileDigests().get_versions([path])
