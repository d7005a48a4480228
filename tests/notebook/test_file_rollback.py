"""Undoing the file changes of a failed cell loses nothing."""

from recell.notebook.file_rollback import EntryChange, FileRollback
from recell.tracing.files.signatures import read_entry_version
from recell.tracing.outputs.previous_entries import PreviousEntries


def test_file_that_another_process_has_changed_is_kept(tmp_path):
    path, previous = str(tmp_path / "output"), PreviousEntries(str(tmp_path / "backups"), str(tmp_path))
    previous.capture_entry(path)
    (tmp_path / "output").write_text("own")
    change = EntryChange(previous.entries[path], read_entry_version(path))
    (tmp_path / "output").write_text("another's")
    FileRollback({path: change}, str(tmp_path / "backups")).restore_entries()
    assert (tmp_path / "output").read_text() == "another's"
