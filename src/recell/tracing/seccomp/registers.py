"""ctypes bindings for ptrace requests and for the registers of a thread that is stopped in a system call."""

import ctypes
import operator
from typing import NamedTuple

from recell.formats.system_calls import MACHINE, check_result, libc

_GETREGSET, _SETREGSET = 0x4204, 0x4205
_NT_PRSTATUS, _NT_ARM_SYSTEM_CALL = 1, 0x404


class _Layout(NamedTuple):
    """Indexes into the kernel's `user_regs_struct`, and the size of the system call instruction."""

    length: int
    number: int
    arguments: tuple[int, ...]
    result: int
    stack_pointer: int
    instruction_pointer: int
    instruction_size: int


_LAYOUT = (
    _Layout(34, 8, (0, 1, 2, 3, 4, 5), 0, 31, 32, 4)
    if MACHINE == "aarch64"
    else _Layout(27, 15, (14, 13, 12, 7, 9, 8), 10, 19, 16, 2)
)
_get_arguments = operator.itemgetter(*_LAYOUT.arguments)
_ptrace = ctypes.CFUNCTYPE(*[ctypes.c_long] * 5, use_errno=True)(("ptrace", libc))


def invoke_ptrace(request: int, thread_id: int, address: int = 0, data: int = 0) -> None:
    check_result(_ptrace(request, thread_id, address, data))


class Registers:
    """The registers with which a thread entered its call. Each change starts from these. Not thread-safe."""

    def __init__(self) -> None:
        self._buffer = (ctypes.c_long * _LAYOUT.length)()
        self._values = memoryview(self._buffer).cast("B").cast("q")
        self._vector = (ctypes.c_size_t * 2)()
        self._thread_id = 0

    def read_call(self, thread_id: int) -> tuple[int, tuple[int, ...]]:
        """Load the registers of `thread_id`, and return its system call number and arguments."""
        self._thread_id = thread_id
        self._transfer_set(_GETREGSET, _NT_PRSTATUS, self._buffer)
        return self._values[_LAYOUT.number], _get_arguments(self._values)

    def read_result(self, thread_id: int) -> int:
        """Load the registers of `thread_id`, which is leaving a call, and return the call's result."""
        self.read_call(thread_id)
        return self._values[_LAYOUT.result]

    def get_stack_pointer(self) -> int:
        return self._values[_LAYOUT.stack_pointer]

    def replace_call(self, number: int, arguments: tuple[int, ...]) -> None:
        self._write_changes(number, dict(zip(_LAYOUT.arguments, arguments, strict=False)))

    def skip_call(self, result: int) -> None:
        self._write_changes(-1, {_LAYOUT.result: result})

    def repeat_call(self) -> None:
        """Make a thread that is leaving a replaced call execute its system call instruction again."""
        index = _LAYOUT.instruction_pointer
        changes = {index: self._values[index] - _LAYOUT.instruction_size}
        if MACHINE != "aarch64":
            changes[_LAYOUT.result] = self._values[_LAYOUT.number]
        self._write_changes(-1, changes)

    def _write_changes(self, number: int, changes: dict[int, int]) -> None:
        registers = type(self._buffer).from_buffer_copy(self._buffer)
        for index, value in changes.items():
            registers[index] = value
        if MACHINE == "aarch64":
            self._transfer_set(_SETREGSET, _NT_ARM_SYSTEM_CALL, ctypes.c_int(number))
        else:
            registers[_LAYOUT.number] = number
        self._transfer_set(_SETREGSET, _NT_PRSTATUS, registers)

    def _transfer_set(
        self, request: int, register_set: int, buffer: "ctypes.Array[ctypes.c_long] | ctypes.c_int"
    ) -> None:
        self._vector[0], self._vector[1] = ctypes.addressof(buffer), ctypes.sizeof(buffer)
        invoke_ptrace(request, self._thread_id, register_set, ctypes.addressof(self._vector))
