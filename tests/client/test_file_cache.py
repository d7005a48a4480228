"""The size limit of the directory of received Files."""

import multiprocessing

from recell.client import file_cache
from recell.client.file_cache import FileCache


def test_oldest_copies_are_evicted_unless_a_running_process_has_requested_them(tmp_path, monkeypatch):
    monkeypatch.setattr(file_cache, "MAX_CACHE_SIZE", 3000)
    directory = tmp_path / "files"

    def receive_file(name):
        (FileCache(directory).reserve_copy(name, 1000) / "data").write_bytes(bytes(1000))

    receive_file("in use")
    for name in ("first", "second", "first", "third"):
        process = multiprocessing.get_context("fork").Process(target=receive_file, args=[name])
        process.start()
        process.join()

    assert {path.name for path in directory.iterdir()} == {"in use", "first", "third"}
