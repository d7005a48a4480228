"""Records the files that existed before a cell or its tasks updated them, or opened them for an update."""

from collections.abc import Mapping

from recell.client.task_log import TaskLog
from recell.formats.digest import Digest
from recell.formats.trace import View
from recell.notebook.records import CellRecord
from recell.tracing.files.signatures import get_signature_size
from recell.tracing.locations.paths import PathMapper
from recell.tracing.observations.resolution import Trace, create_changed_input_reason, name_path
from recell.tracing.outputs.updates import add_updated_inputs
from recell.tracing.recording.access_log import AccessLog


def record_updates(
    record: CellRecord, trace: Trace, log: AccessLog | None, replaced_digests: Mapping[str, Digest]
) -> None:
    """Add the results of `convert_updates` to `trace`.

    A replay would find the cell's own version of a Zarr store. So if `record` may need one, the files that
    the cell replaced there remain changed inputs. See journal/bugs/zarr-append-ran-every-time.md.
    """
    paths = (
        log.replaced_zarr_files.keys() & replaced_digests.keys() if log and record.may_be_replayed() else ()
    )
    subjects = [item.path for item in trace.writes if item.source in paths]
    trace.changed_inputs += subjects
    record.volatile_reasons += map(create_changed_input_reason, subjects)
    add_updated_inputs(
        trace, {path: digest for path, digest in replaced_digests.items() if path not in paths}
    )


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
