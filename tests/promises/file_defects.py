"""Seeded defects in the handling of files. `defects.patch_process` applies one to every Python process."""

import os
import shutil


def publish_from_workers() -> None:
    """A worker puts the files of each attempt in place, even if its claim has expired."""
    from recell.tracing.outputs import handoff

    handoff.offer_file = lambda source, destination, *_: shutil.copyfile(source, destination) and None


def keep_existing_outputs() -> None:
    """The client does not replace a file that exists."""
    from recell.tracing.outputs.publisher import Publisher

    publish_entries = Publisher.publish_entries
    Publisher.publish_entries = lambda self, entries, deleted_trees: publish_entries(
        self, {path: effect for path, effect in entries.items() if not os.path.isfile(path)}, deleted_trees
    )


def _patch_supervisor(statements: str) -> None:
    """The supervisor, which stages files, does not import `sitecustomize`."""
    from recell.tracing.seccomp import launcher

    setup, separator, call = launcher._MAIN.rpartition("; ")
    launcher._MAIN = separator.join(
        [setup, "from recell.tracing.outputs import staging_area", statements, call]
    )


def stage_in_small_tmpdir() -> None:
    """Not a defect: workers stage in TMPDIR however little room it has, as if it filled up afterwards."""
    _patch_supervisor("staging_area.StagingArea._choose_parent = lambda *_: ''")


def ignore_full_staging_disk() -> None:
    """Staged files are saved although their disk was full."""
    stage_in_small_tmpdir()
    _patch_supervisor("staging_area.StagingArea.record_failure = lambda *_: None")


def ignore_write_conflicts() -> None:
    """A cell is saved although another process changed a file that it wrote."""
    from recell.client import written_files

    written_files._describe_paths = lambda paths: []


def ignore_changed_inputs() -> None:
    """Every recorded version of a file counts as present, as if a stale cache answered."""
    from recell.tracing.observations.validation import Validator

    Validator._compare_files = lambda self, observations, paths: {}


def ignore_tasks_behind_summaries() -> None:
    """A summary omits the tasks behind the blocks that came from another summary."""
    from recell.libraries.import_hooks import call_after_import

    def patch_module(module):
        iterate_inputs = module._TableBuilder._iterate_inputs
        module._TableBuilder._iterate_inputs = lambda self, task: (
            item for item in iterate_inputs(self, task) if not isinstance(item, module.SavedTask)
        )

    call_after_import("recell.client.dask.summaries.extension", patch_module)


def trust_cache_files() -> None:
    """Workers do not verify a cached content again."""
    from recell.execution.child import content_files

    get_signature = content_files.get_signature
    content_files.get_signature = lambda file: (get_signature(file)[0], 0, 0)

    from recell.execution.worker.disk_cache import CacheFile

    CacheFile.is_verified = lambda self: self.signature is not None


def invalidate_only_cells() -> None:
    """`invalidate` keeps the results of the cell's tasks."""
    from recell.libraries.import_hooks import call_after_import

    async def find_no_tasks(*arguments):
        return []

    call_after_import(
        "recell.notebook.saving.invalidation",
        lambda module: vars(module).update(load_task_tables=find_no_tasks),
    )
    call_after_import(
        "recell.notebook.saving.forced_execution",
        lambda module: vars(module).update(publish_invalidation_marker=lambda *arguments: None),
    )
    call_after_import(
        "recell.notebook.saving.edited_cells",
        lambda module: vars(module).update(publish_position=lambda *arguments: None),
    )


def trust_proofs() -> None:
    """A cell's proof holds whatever the change logs have recorded since."""
    from recell.libraries.import_hooks import call_after_import

    async def accept_proof(*arguments):
        return True

    call_after_import(
        "recell.client.proofs", lambda module: vars(module).update(is_proof_current=accept_proof)
    )
