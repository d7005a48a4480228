"""The watch of a cell's files, with its event reader delayed."""

import pytest

from recell.tracing.outputs.close_watch import CloseWatch


@pytest.mark.parametrize("is_overwritten", [False, True])
def test_unread_close_does_not_hide_another_writer(tmp_path, is_overwritten):
    path, watch = tmp_path / "shared.txt", CloseWatch()
    watch.add_open(str(path))
    with watch._events:  # Blocks the reader.
        path.write_text("first")
        if is_overwritten:
            path.write_text("other")
    overwritten_paths, _ = watch.close()
    assert overwritten_paths == ({str(path)} if is_overwritten else set())
