# A library found a withheld variable unset at a partner

**Found by** trying other examples of the fixes to withheld variables.

**Symptom.** A cell loads `.env`, which no bundle holds. Work whose library or compiled code read such a variable ran without it, and succeeded.

**Cause.** Only direct reads of `os.environ` were compared with the withheld variables, not those of libraries and binaries. The hook for C's
`getenv` missed a lookup through a ctypes prototype, which was also no input without an import.

**Fix.** `tracing/observations/withheld.py` covers every kind of observation of variables. Saved work is reused with the author's digests, and
new work fails. The audit event `ctypes.dlsym` replaces the hook.

**Test.** `test_compiled_code_needs_a_withheld_variable`.

**Cost.** An edit fails if its library may read a withheld variable, until the partner has a `.env` file. Task processes now have an audit hook.

**Failed attempt.** A variable's name in a library's or program's files counted as a read. That
[failed ordinary edits](unrelated-secret-failed-partner-edit.md), and was undone.

**Later.** [The rule for incomplete inputs](../incomplete-inputs.md) counts a whole name among the constants as a read.
