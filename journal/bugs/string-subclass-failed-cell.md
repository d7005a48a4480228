# Printing a `numpy.str_` failed the cell

**Found by** the independent test of the fixes for interrupted work.

**Symptom.** Under `recell run`, `sys.stdout.write(names[0])` and `print(Angle("1d"))` raised TypeError.

**Cause.** The captured stream passed the subclass of `str` on to msgspec, which encodes only the exact type.

**Fix.** The stream takes a plain copy.

**Test.** `printed_numpy_string_fails_cell.py`.
