"""Compiles the nodes of a planned graph into stages, each of which becomes one task."""

from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple, TypeAlias

import msgspec

from recell.client.dask.graph import costs
from recell.client.dask.graph.costs import Kind
from recell.client.dask.graph.nodes import Constant, Node, Operation, collect_unsaved_nodes, is_library_call
from recell.client.dask.local.mutation import Watch
from recell.client.dask.planning.constants import CapturedConstant
from recell.client.dask.planning.read_windows import find_read_windows
from recell.client.dask.planning.tiles import pack_partial_results
from recell.client.dask.program import Program, ResultMode, TransientProgram
from recell.client.dask.sample_counts import sample_counts
from recell.formats.digest import Digest, hash_parts


@dataclass(slots=True, eq=False, repr=False)
class Stage:
    """An encoded Program that computes `root`, or `part_count` nodes of which `root` is one.

    `depth` exceeds that of each stage among `inputs`. `digest` identifies the stage and its ancestors,
    whichever samples they draw.
    """

    root: Node
    code: bytes
    mode: ResultMode
    part_count: int
    functions: tuple[CapturedConstant, ...]
    inputs: tuple["Source", ...]
    digest: Digest
    affinity: tuple[int, int] | None = None
    transient_positions: Collection[int] = ()
    packages: frozenset[str] = field(init=False)
    depth: int = field(init=False)

    def __post_init__(self) -> None:
        packages: set[str] = set()
        self.depth = 0
        for source in self.inputs:
            if isinstance(source, CapturedConstant):
                packages |= source.packages
                continue
            stage = source if isinstance(source, Stage) else source.stage
            self.depth = max(self.depth, stage.depth + 1)
            if self.root.is_legacy and stage.mode is ResultMode.DIGEST:
                packages |= stage.packages
        self.packages = frozenset(packages)


class Part(NamedTuple):
    stage: Stage
    position: int


Source: TypeAlias = CapturedConstant | Stage | Part


def identify_functions(functions: Iterable[CapturedConstant]) -> Digest:
    return hash_parts(*[function.digest for function in functions])


def _hash_stage(code: bytes, function_digest: Digest, inputs: Iterable[Source]) -> Digest:
    digests = [
        item.stage.digest + b"%d" % item.position if isinstance(item, Part) else item.digest
        for item in inputs
    ]
    return hash_parts(function_digest, code, b"".join(digests))


class StageBuilder:
    """`stages` lists the stages built so far, each after its inputs. `sources` has their nodes.

    If `forbids_mutation`, an opaque call fails when it mutates an object that the graph embeds.
    """

    def __init__(self, constants: dict[Constant, CapturedConstant], forbids_mutation: bool) -> None:
        self._forbids_mutation = forbids_mutation
        self.stages: list[Stage] = []
        self._constants = constants
        self.sources: dict[Node, Source] = {}
        self._packed_items: dict[Node, Node] = {}
        self._pure_stages: dict[tuple[Any, ...], Stage] = {}
        self._occurrences: Counter[tuple[Any, ...]] = Counter()

    def add_tasks(self, tasks: list[list[Node]]) -> None:
        """Build a stage for the saved nodes of each of `tasks`, which are in dependency order."""
        for nodes in tasks:
            if len(nodes) > 1 or nodes[0].is_transient:
                stage = self._build_pure_stage(nodes, ResultMode.PARTS)
                stage.transient_positions = dict.fromkeys(_list_transient_positions(nodes))
                self.sources.update({node: Part(stage, position) for position, node in enumerate(nodes)})
            elif not nodes[0].pack_tile:  # The stage of its consumer adds that of a tile.
                self.get_source(nodes[0])

    def get_source(self, node: Node) -> Source:
        """Return where the value of `node` is stored, adding a stage for it if there is none."""
        source = self.sources.get(node)
        if source is not None and node.is_transient:
            return self._build_copying_stage(node, source, ResultMode.VALUE)
        if source is None:
            if node.kind is Kind.PERSISTED:
                source = self._constants[node.operation.constants[0]]
            elif node.kind is Kind.OPAQUE:
                source = self._build_opaque_stage(node)
            else:
                source = self._build_pure_stage([node], ResultMode.VALUE)
            self.sources[node] = source
        return source

    def copy_stage(self, stage: Stage, inputs: tuple[Source, ...]) -> Stage:
        """Return a stage that runs the program of `stage`, which makes no opaque call, on `inputs`."""
        return self._add_pure_stage(
            stage.root, stage.code, stage.mode, stage.part_count, stage.functions, inputs
        )

    def _build_copying_stage(self, node: Node, source: Source, mode: ResultMode) -> Stage:
        code = msgspec.msgpack.encode(Program([], [], [~0], mode, {}))
        return self._add_pure_stage(node, code, mode, 1, (), (source,))

    def _build_pure_stage(self, outputs: Sequence[Node], mode: ResultMode) -> Stage:
        program, functions, inputs = self._build_program(outputs, mode, {})
        return self._add_pure_stage(
            outputs[0], msgspec.msgpack.encode(program), mode, len(outputs), functions, inputs
        )

    def _add_pure_stage(
        self,
        root: Node,
        code: bytes,
        mode: ResultMode,
        part_count: int,
        functions: tuple[CapturedConstant, ...],
        inputs: tuple[Source, ...],
    ) -> Stage:
        identity = (code, functions, inputs)
        if identity not in self._pure_stages:
            digest = _hash_stage(code, identify_functions(functions), inputs)
            self._pure_stages[identity] = Stage(root, code, mode, part_count, functions, inputs, digest)
            self.stages.append(self._pure_stages[identity])
        return self._pure_stages[identity]

    def _build_opaque_stage(self, node: Node) -> Stage:
        """Return a stage whose identity has the content of each operand, not the steps that compute it."""
        operand_sources = {
            operand: self._get_operand_source(operand, node)
            for operand in node.operands
            if operand.kind is not Kind.LITERAL and not _is_text_file(operand)
        }
        program, functions, inputs = self._build_program([node], ResultMode.VALUE, operand_sources)
        # Dask runs every key, so equal calls must not share one random sample. Calls whose inputs only
        # turn out to be equal are separated later (client/samples.py).
        identity = (msgspec.msgpack.encode(program), functions, inputs)
        program.occurrence = self._occurrences[identity]
        self._occurrences[identity] += 1
        digest = _hash_stage(identity[0], function_digest := identify_functions(functions), inputs)
        program.repetition = sample_counts.get_count(function_digest, digest)
        stage = Stage(node, msgspec.msgpack.encode(program), program.mode, 1, functions, inputs, digest)
        self.stages.append(stage)
        return stage

    def _get_operand_source(self, operand: Node, call: Node) -> Source:
        """A large block counts by its digest even if it is saved, so that no boundary affects a call."""
        if operand.is_legacy and operand.size >= costs.MIN_DIGEST_ONLY_SIZE:
            if operand.is_recomputable if operand.is_saved else operand.is_exact:
                return self._build_pure_stage([operand], ResultMode.DIGEST)
            return self.get_source(operand)
        is_library_step = operand.kind < Kind.PERSISTED or operand.is_library_step
        if not is_library_step or operand.size < costs.MIN_DIGEST_ONLY_SIZE:
            return self.get_source(operand)
        if operand.is_exact and not operand.is_saved:
            return self._build_pure_stage([operand], ResultMode.DIGEST)
        if operand.is_transient and (operand.is_exact or is_library_call(call)):
            return self.sources[operand]  # That part is a BlockDigest.
        return self._build_copying_stage(operand, self.get_source(operand), ResultMode.DIGEST)

    def _get_packed_items(self, saved_nodes: list[Node]) -> dict[Node, Node]:
        """Return the steps that read the partial results among `saved_nodes`, adding their tiles' stages."""
        packed = [node for node in saved_nodes if node.pack_tile and node not in self.sources]
        if not packed:
            return {}
        for items in pack_partial_results(node for node in packed if node not in self._packed_items):
            self.get_source(next(iter(items.values())).operands[0])
            self._packed_items |= items
        return {node: self._packed_items[node] for node in packed}

    def _build_program(
        self, outputs: Sequence[Node], mode: ResultMode, operand_sources: dict[Node, Source]
    ) -> tuple[Program, tuple[CapturedConstant, ...], tuple[Source, ...]]:
        """Return the program of `outputs` and their unsaved ancestors, with its functions and inputs."""
        nodes, boundary = collect_unsaved_nodes(outputs, operand_sources)
        if items := self._get_packed_items(boundary):
            nodes = [*items.values(), *nodes]
            boundary = list({items[node].operands[0] if node in items else node: None for node in boundary})
        constants = {
            operation: [self._constants[constant] for constant in operation.constants]
            for operation in dict.fromkeys([node.operation for node in nodes])
        }
        functions = tuple({item: None for items in constants.values() for item in items if item.is_function})
        # An opaque function may mutate an argument, so equal inputs do not become one object.
        table = _InputTable(functions, should_merge=outputs[0].kind is not Kind.OPAQUE)
        indices = {
            node: table.add_source(operand_sources.get(node) or self.sources[node]) for node in boundary
        }
        indices.update(zip(nodes, range(len(functions), len(functions) + len(nodes)), strict=True))
        indices.update({node: indices[item] for node, item in items.items()})
        encodings: dict[tuple[bytes, tuple[int, ...]], int] = {}
        positions: dict[Operation, int] = {
            operation: encodings.setdefault(
                (operation.code, tuple(map(table.add_source, items))), len(encodings)
            )
            for operation, items in constants.items()
        }
        get_index = indices.__getitem__
        steps = [[positions[node.operation], *map(get_index, node.operands)] for node in nodes]
        windows = {indices[read]: window for read, window in find_read_windows(nodes, outputs).items()}
        program = Program(list(encodings), steps, list(map(get_index, outputs)), mode, windows)
        if mode is ResultMode.PARTS and (transient_positions := _list_transient_positions(outputs)):
            program = TransientProgram(*msgspec.structs.astuple(program))
            program.transient_positions = transient_positions
        if self._forbids_mutation and outputs[0].kind is Kind.OPAQUE:
            program.watch = _create_watch(program, nodes, constants, functions)
        return program, functions, tuple(table.inputs)


def _list_transient_positions(outputs: Sequence[Node]) -> list[int]:
    return [position for position, node in enumerate(outputs) if node.is_transient]


def is_transient_part(source: Source) -> bool:
    return type(source) is Part and source.position in source.stage.transient_positions


def count_transient_uses(stages: Iterable[Stage]) -> Counter[Source]:
    """Return how often `stages` load each transient part. A call repeats the steps of its digests."""
    use_counts = Counter[Source]()
    for stage in stages:
        recipes = (item for item in stage.inputs if type(item) is Stage and item.mode is ResultMode.DIGEST)
        for user in (stage, *recipes):
            use_counts.update(filter(is_transient_part, user.inputs))
    return use_counts


def _create_watch(
    program: Program,
    nodes: list[Node],
    constants: dict[Operation, list[CapturedConstant]],
    functions: tuple[CapturedConstant, ...],
) -> Watch | None:
    """Return what the opaque call that ends `nodes` could mutate. A block belongs to its collection."""
    watch = Watch()
    for index, (node, step) in enumerate(zip(nodes, program.steps, strict=True), len(functions)):
        if not (node.operation.is_data and node.is_block):
            pairs = zip(constants[node.operation], program.operations[step[0]][1], strict=True)
            watch.captured_indices += [constant_index for item, constant_index in pairs if item.is_mutable]
            watch.captured_indices += [index] * (node.container is not None)
    for index, operand in enumerate(nodes[-1].operands):
        watch.operand_indices += [index] * (operand.kind is Kind.OPAQUE and not operand.is_block)
    return None if watch == Watch() else watch


def _is_text_file(node: Node) -> bool:
    """Return whether `node` only reads the lines of a whole file, whose observed digest identifies it."""
    while node.kind is Kind.EXACT and not node.is_saved and len(node.operands) == 1:
        node = node.operands[0]
    if node.is_saved or not node.operation.profile.is_reader:
        return False
    names = costs.iterate_function_names(constant.value for constant in node.operation.constants)
    return ("dask", "file_to_blocks") in names


class _InputTable:
    """Assigns the indices of a Program's functions and inputs."""

    def __init__(self, functions: Iterable[CapturedConstant], should_merge: bool) -> None:
        self.inputs: list[Source] = []
        self._indices: dict[Source, int] = {function: index for index, function in enumerate(functions)}
        self._should_merge = should_merge

    def add_source(self, source: Source) -> int:
        index = self._indices.get(source)
        if index is None:
            index = ~len(self.inputs)
            self.inputs.append(source)
            if self._should_merge:
                self._indices[source] = index
        return index
