"""Bytecode instructions, with the opcodes of later Python versions mapped to those of 3.13.

Every analysis of bytecode reads it through this module, so that a new opcode needs one change.
"""

import dis
import sys
from collections.abc import Iterator
from types import CodeType

if sys.version_info < (3, 14):
    iterate_instructions = dis.get_instructions
else:
    _EQUIVALENT_NAMES = {
        "LOAD_FAST_BORROW": "LOAD_FAST",
        "LOAD_FAST_BORROW_LOAD_FAST_BORROW": "LOAD_FAST_LOAD_FAST",
        "LOAD_SMALL_INT": "LOAD_CONST",
        "LOAD_COMMON_CONSTANT": "LOAD_CONST",
        "NOT_TAKEN": "NOP",
    }

    def iterate_instructions(code: CodeType) -> Iterator[dis.Instruction]:
        """The `arg` of a LOAD_CONST need not be an index of `co_consts`."""
        for item in dis.get_instructions(code):
            if item.opname == "LOAD_COMMON_CONSTANT":
                item = item._replace(argval=dis._common_constants[item.arg])
            if name := _EQUIVALENT_NAMES.get(item.opname):
                item = item._replace(opname=name, opcode=dis.opmap[name])
            elif item.opname == "BINARY_OP" and item.argrepr == "[]":
                item = item._replace(opname="BINARY_SUBSCR")
            yield item
