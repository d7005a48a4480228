"""A file that C code reads with `fopen`, and that h5py then overwrites, is no input if netCDF4 is loaded.

Symptom: a cell reads `state.dat` in C and replaces it through h5py. After the user supplies another `state.dat`, the cell is restored
  with the old value, and exits with 0. It also replaces the new file, with a backup.
Trigger: one `open(O_RDONLY)` without O_CLOEXEC, and then h5py's overwrite on the same thread, with libnetcdf in the process.
  With netCDF4 as the writer, the read is seen.
Cause (read from the code; the control confirms the trigger): tracing/seccomp/tentative_opens.py, `TentativeOpens.add_open`, takes the
  read and HDF5's own O_RDWR open for netCDF's tentative sequence, and withdraws the input.
--control does not import netCDF4.
"""

# requires: h5py netCDF4

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

UPDATE = """
def read_state():
    libc, buffer = ctypes.CDLL(None), ctypes.create_string_buffer(2)
    libc.fopen.restype = ctypes.c_void_p
    stream = ctypes.c_void_p(libc.fopen(b"state.dat", b"r"))
    libc.fread(buffer, 1, 2, stream)
    libc.fclose(stream)
    return int(buffer.raw)

value = read_state()
h5py.File("state.dat", "w").close()
print(value)
"""
CELLS = ["import ctypes, h5py" + ("" if IS_CONTROL else ", netCDF4"), UPDATE]

compare_with_reference("printf 30 > state.dat", Run(CELLS), "printf 32 > state.dat", Run(CELLS))
