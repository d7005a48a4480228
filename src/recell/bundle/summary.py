"""What a bundle holds, read from its records without unpickling."""

import collections

import msgspec

from recell.bundle.environment import (
    VersionDifference,
    compare_environment,
    describe_decisions,
    describe_other_differences,
)
from recell.bundle.manifest import Manifest
from recell.cluster.content_client import ContentClient
from recell.cluster.imports import ImportDetails
from recell.formats.content import get_digest, get_size
from recell.formats.trace import EffectKind, ObservationKind, View
from recell.notebook.checkpoint_records import load_checkpoint_records, load_record
from recell.notebook.records import Variable
from recell.tracing.locations.paths import format_subject


class VariableSummary(msgspec.Struct, omit_defaults=True):
    """`error` says why the bundle lacks the value."""

    digest: str
    type: str
    size: int
    error: str = ""


class InputSummary(msgspec.Struct):
    """`size` is None unless the bundle includes the file."""

    path: str
    digest: str
    size: int | None


class BundleSummary(msgspec.Struct):
    """`deleted_variables` are those that the notebook deleted: the bundle still holds their values.

    `files` has the size of each written file.
    """

    name: str
    author: str
    checkpoint: str
    notebook: str
    cell_count: int
    task_count: int
    omitted_result_count: int
    variables: dict[str, VariableSummary]
    deleted_variables: dict[str, VariableSummary]
    modules: list[str]
    files: dict[str, int]
    inputs: list[InputSummary]
    settings: list[str]
    environment: dict[str, str]
    environment_differences: dict[str, VersionDifference]
    other_differences: list[str]
    bases: list[str]
    bytes: int
    digest: str = ""
    warnings: list[str] = []


async def summarize_bundle(contents: ContentClient, manifest: Manifest, view: View) -> BundleSummary:
    records = await load_checkpoint_records(contents, manifest.checkpoint)
    details = await load_record(contents, manifest.details, ImportDetails)
    variables = records.get_variables()
    saved = [item for cell in records.cells for group in cell.groups for item in group.variables.items()]
    written = [item for effects in records.effects for item in effects.files if item.kind == EffectKind.WRITE]
    logged_sizes = collections.Counter[str]()
    for cell in records.cells:
        logged_sizes.update(
            {format_subject(path): len(text.encode()) for path, text in cell.logged_texts.items()}
        )
    included_sizes = {item.path: get_size(item.content) for item in details.input_files}
    kinds = (ObservationKind.FILE, ObservationKind.URL)
    inputs = [(item.subject, item.state) for item in details.assumed_inputs if item.kind in kinds]
    read_subjects = {subject for subject, _ in inputs}
    inputs += [
        (item.path, get_digest(item.content))
        for item in details.input_files
        if item.path not in read_subjects
    ]
    return BundleSummary(
        name=manifest.name,
        author=manifest.author,
        checkpoint=get_digest(manifest.checkpoint).hex(),
        notebook=records.source.file_name,
        cell_count=len(records.cells),
        task_count=manifest.task_count,
        omitted_result_count=manifest.omitted_result_count,
        variables={name: _summarize_variable(item) for name, item in variables.items()},
        deleted_variables={name: _summarize_variable(item) for name, item in saved if name not in variables},
        modules=sorted(records.source.modules),
        files={format_subject(item.path): get_size(item.content) for item in written} | logged_sizes,
        inputs=[
            InputSummary(format_subject(subject), digest.hex(), included_sizes.get(subject))
            for subject, digest in inputs
        ],
        settings=sorted({name for cell in records.cells for name in cell.settings}),
        environment=manifest.environment,
        environment_differences=compare_environment(manifest.environment),
        other_differences=describe_other_differences(details, view),
        bases=manifest.bases,
        bytes=manifest.size,
        warnings=describe_decisions(records.source),
    )


def _summarize_variable(variable: Variable) -> VariableSummary:
    return VariableSummary(variable.digest.hex(), variable.type_name, variable.size, variable.error)
