"""Records the files that existed before a cell or its tasks opened them for an update, for an export."""

from recell.client.task_log import TaskLog
from recell.formats.trace import View
from recell.notebook.records import CellRecord
from recell.tracing.files.signatures import get_signature_size
from recell.tracing.locations.paths import PathMapper
from recell.tracing.observations.resolution import name_path
from recell.tracing.recording.access_log import AccessLog


def record_existing_files(record: CellRecord, log: AccessLog, tasks: TaskLog, view: View) -> None:
    """Set `updatable_inputs` and `appended_files`. A file that the cell or a task created is in neither."""
    versions = [
        (path, log.versions_before_update.get(path, (b"",))[0], path in log.updatable_inputs)
        for path in {*log.opened_for_update, *log.versions_before_update}
    ]
    mapper = PathMapper(view)
    written_paths = {item.path for item in log.writes}.union(tasks.written_files.list_changed_paths())
    versions += [
        (path, item.signature, item.is_read)
        for item in tasks.list_updated_files()
        if (path := mapper.to_path(item.path)) and path not in written_paths
    ]
    created = {path for path, signature, _ in versions if not (signature and get_signature_size(signature))}

    def list_subjects(is_read: bool) -> list[str]:
        paths = {path for path, _, flag in versions if flag == is_read} - created
        return sorted({subject for path in paths for subject in name_path(path, log, view)})

    record.updatable_inputs, record.appended_files = list_subjects(True), list_subjects(False)
