"""Decides the kind of a node from its operation's profile and its operands."""

from typing import Any

from recell.client.dask.graph import costs
from recell.client.dask.graph.costs import Kind
from recell.client.dask.graph.nodes import Node, Operation

_ARRAY_STEP_KINDS = (Kind.EXACT, Kind.INEXACT)


def create_node(key: Any, operation: Operation, operands: tuple[Node, ...], size: int) -> Node:
    """Return the node for `key`. `size` is the block size that Dask declares for it, or UNKNOWN_SIZE.

    It is 0 if `key` does not name a block.
    """
    if size and _is_plain_array_step(operation, operands):
        return Node(key, operation, operands, operation.profile.kind, size, True)
    kind = Kind.LITERAL if operation.is_data else _classify_call(operation, operands)
    if kind is Kind.LITERAL and type(key) is str and _creates_container(operation):
        kind = Kind.OPAQUE  # Its consumers share one object, as in `delayed(list)()`, and may mutate it.
    is_block = bool(size) or kind is Kind.READ or operation.profile.is_reader
    if kind is Kind.SLICE:
        size = max(size, 0)
    elif is_block and size <= 0 and (operation.profile.is_reader or kind not in (Kind.EXACT, Kind.INEXACT)):
        size = costs.DEFAULT_BLOCK_SIZE  # The planner derives the other unknown sizes from the operands.
    if kind is Kind.LOCAL:
        for target in operands[1:]:
            if target.kind is Kind.OPAQUE:
                target.kind = Kind.LOCAL  # A task would return a copy of a delayed write target.
    if not is_block and Kind.LITERAL < kind < Kind.PERSISTED:
        is_block = any(operand.is_block for operand in operands)
        if not is_block:
            kind = Kind.OPAQUE  # An operator of an arbitrary object runs arbitrary code.
    return Node(key, operation, operands, kind, size, is_block)


def _creates_container(operation: Operation) -> bool:
    functions = () if operation.is_data else operation.constants[-1:]  # The function follows its arguments.
    return any(function.embedded is cls for function in functions for cls in (dict, list, set))


def _is_plain_array_step(operation: Operation, operands: tuple[Node, ...]) -> bool:
    """Return whether a block has the kind of its operation and its declared size, as most blocks do."""
    profile = operation.profile
    if profile.kind not in _ARRAY_STEP_KINDS or operation.is_data or profile.has_formula or profile.is_reader:
        return False
    for operand in operands:  # noqa: SIM110
        if not operand.kind and operand.operation.profile.kind:  # A LITERAL that passes a function.
            return False
    return True


def _is_formula_operand(operand: Node) -> bool:
    """An operator or a method of any object but a block or a number runs arbitrary code."""
    values = (constant.value for constant in operand.operation.constants)
    return operand.is_block or (operand.operation.is_data and all(map(costs.is_numpy_scalar, values)))


def _classify_call(operation: Operation, operands: tuple[Node, ...]) -> Kind:
    kind = operation.profile.kind
    computed = []
    for operand in operands:
        if operand.kind is not Kind.LITERAL:
            computed.append(operand)
        elif (profile := operand.operation.profile).kind:
            kind = max(kind, Kind.OPAQUE if profile.has_formula else profile.kind)
    if operation.profile.has_formula and not all(map(_is_formula_operand, operands)):
        return max(kind, Kind.OPAQUE)
    if kind > Kind.READ:
        return kind
    if kind is Kind.LITERAL:
        if not all(operand.is_block for operand in computed):
            return Kind.OPAQUE  # `apply` may be given a computed function.
        return Kind.EXACT if computed else Kind.LITERAL
    if kind is Kind.SLICE or computed:
        return Kind.SLICE if len(computed) == 1 and computed[0] is operands[0] else Kind.EXACT
    operations = [operation, *(operand.operation for operand in operands)]
    has_array = any(constant.is_library_array() for item in operations for constant in item.constants)
    return Kind.READ if has_array else Kind.OPAQUE
