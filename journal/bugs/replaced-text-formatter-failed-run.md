# `%load_ext rich` ended a run

**Found by** the independent test of the fixes to replays and tasks.

**Symptom.** `recell run` raised AttributeError, and a kernel saved no later cell.

**Cause.** `read_shell_settings` read the options of IPython's text formatter, which rich replaces with one that has none.

**Fix.** A missing option is described as None, so the replacement counts as a change to the shell.

**Test.** `test_cell_replaces_the_text_formatter` in `tests/notebook/test_kernel_modules.py`.

**Cost.** A cell that replaces the formatter counts as changing the shell's settings; the effect on reuse was not measured.
