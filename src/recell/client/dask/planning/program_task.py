"""Submits many Programs as one batch, serializing once what they have in common."""

from collections.abc import Sequence
from typing import Any

from recell.client.batch import Batch
from recell.client.capture import Capture, CapturedArgument, PendingComposite, Unhashed
from recell.client.dask.program import CallOptions
from recell.client.dask.recorded_calls import computed_checkpoints, function_digests, get_recorded_namespace
from recell.client.refs import Ref, RefList
from recell.client.samples import SampleSequence
from recell.client.session import get_session
from recell.client.task import Task
from recell.fingerprint.values import serialize_many


class ProgramTask(Task[..., Any]):
    """The task of a ProgramRunner."""

    def map_programs(
        self,
        codes: Sequence[bytes],
        inputs: Sequence[list[Any]],
        options: Sequence[CallOptions | None],
        affinities: Sequence[tuple[int, int] | None],
        samples: SampleSequence,
        uses_transient_values: bool,
        block_keys: Sequence[tuple[object, int]],
        function_digest: bytes = b"",
    ) -> RefList:
        """As `map`, with the same fingerprints. The blocks of a layer mostly share one code."""
        session = get_session()
        session.store.start_connections()
        capture, definition = Capture(session.store), session.submitter.definitions.capture_definition(self)
        distinct_codes = list(set(codes))
        code_contents = dict(zip(distinct_codes, capture.capture_arguments(distinct_codes), strict=True))
        templates: dict[object, Any] = {}

        def capture_inputs(arguments: list[Any]) -> CapturedArgument:
            if set(map(type, arguments)) != {Ref}:
                return capture.capture_arguments([arguments])[0]
            refs = _merge_refs(arguments)
            if len(arguments) not in templates:
                (templates[len(arguments)],) = capture.capture_arguments([refs])
            return PendingComposite(templates[len(arguments)].template, refs)

        def capture_options(item: CallOptions | None) -> Unhashed:
            """A recipe's code is an input of the template, because the blocks of one array differ in it."""
            recipes, *fields = item or ({},)
            refs = [ref for code, arguments in recipes.values() for ref in (code_refs[code], *arguments)]
            if not {Ref}.issuperset(map(type, refs)):
                return Unhashed(capture.capture_arguments([item])[0])
            shapes = [(index, len(arguments)) for index, (_, arguments) in recipes.items()]
            if (key := item and (*shapes, *fields)) not in templates:
                slots = {index: (code_refs[code], arguments) for index, (code, arguments) in recipes.items()}
                (templates[key],) = capture.capture_arguments([item and (slots, *fields)])
            template = templates[key]
            return Unhashed(PendingComposite(template.template, _merge_refs(refs)) if refs else template)

        recipe_codes = list({code: None for item in options if item for code, _ in item[0].values()})
        recipe_contents = capture.capture_payloads(serialize_many(recipe_codes))
        code_refs = dict(zip(recipe_codes, RefList.from_contents(recipe_contents), strict=True))
        columns: list[Sequence[CapturedArgument]] = [
            list(map(code_contents.__getitem__, codes)),
            list(map(capture_inputs, inputs)),
            list(map(capture_options, options)),
        ]
        trees = definition.trees + capture.trees
        namespace = (get_recorded_namespace() if function_digest else "") or session.namespace
        batch = Batch(definition.definition, len(codes), columns, {}, trees, namespace)
        if function_digest and computed_checkpoints.get():
            function_digests[batch] = function_digest
        batch.samples, batch.affinities = samples.add_batch(batch.fingerprints, batch.results), affinities
        batch.uses_transient_values, batch.block_keys = uses_transient_values, block_keys
        if uses_transient_values:
            batch.transient_indices = {index for index, item in enumerate(options) if item and item[2]}
        for index, item in enumerate(options if batch.has_legacy_fingerprints else ()):
            digests = map(inputs[index].__getitem__, item[0] if item else ())
            batch.repeated_calls[index] = [(ref.column, ref.index) for ref in digests]
        session.submitter.add_batch(batch)
        return RefList.from_column(batch)


def _merge_refs(refs: list[Ref]) -> RefList:
    """Return the non-empty `refs` with one segment for each run of consecutive results of a column."""
    segments = []
    first = last = refs[0]
    for ref in refs[1:]:
        if ref.column is not last.column or ref.index != last.index + 1:
            segments.append((first.column, range(first.index, last.index + 1)))
            first = ref
        last = ref
    return RefList(segments=[*segments, (first.column, range(first.index, last.index + 1))])
