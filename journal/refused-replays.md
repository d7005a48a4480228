# Replays that a kernel refused

## Problem

When a replay fails, `recell run` executes the cell in a new process. A Jupyter kernel can only raise an error. In the campaign of
[the review](replay-review.md), 22 of 120 notebooks met such an error within 20 edits, although all of their cells were
deterministic. Two more could not load a variable with `load_checkpoint`. The errors had three texts, but more causes.

| Cause | Seed | Rule now |
| --- | --- | --- |
| Staging did not nest, and the replay began in the middle of a cell | 30884 | The supervisor keeps a stack of observations. |
| `tempfile` drew another name | 30719 | The record has the names, and the replay draws them again. |
| Dask's keys cover a lambda's file name, which has the kernel's process id | 30489 | After a mismatch, graphs are compared with their keys numbered in order of use. |
| A modified array cache is encoded differently after loading | 30779 | After a mismatch, loaded copies of both values are compared. |
| An expensive cell was replayed after a later cell had changed its library | 31034 | It is replayed before the change. |
| An import patched a library before an earlier user was replayed | 30749 | Users are replayed first, and a second import does not overtake a replayed one. |
| A replayed `with ... as pool` loaded the earlier `pool`, like an `exec` with separate locals | 30799 | A replay reads what its cell read. |
| A later cell changed a library of which a variable holds an object | 30900 | That cell's record lists the objects that it changed, with their content. |

Afterwards, a campaign at 5b8a27d ran 4,140 edits in 207 new notebooks, 26 of them in the kernel, with no failure of any kind.

## Options

None of the rejected options was built.

| Question | Rejected | Why |
| --- | --- | --- |
| Whose writes a nested replay stages | Only the calling thread's | Zarr writes from a long-lived thread, so the replay would change real files. All threads are staged instead, and the replay is refused while another one is busy. |
| Temporary names | Ignoring a difference in such a name | A generator or connection could hold the new name while a variable has the old one. |
| Dask's keys | Recording the tokens, like temporary names | `open_mfdataset` draws several for each file, and a cache could shift the sequence and give two tasks one key. |
| Dask's keys | Erasing tokens from the pickle | A token can be data, and sets of keys are sorted by their text. |
| A library that has moved on | Writing its earlier state back for the replay | That is the model of a process which [the policy](replay-policy.md) removed. |
| A library that has moved on | Replaying every earlier user before each use | A five-hour loop with a progress bar would run again for the next progress bar. |
| A library's object in `load_checkpoint` | Saving its holders again, as for a class | Adding `from library import CONFIG` to the first cell would rerun an expensive cell that changes the library. |

A kernel cannot know whether a new cell will change a library. It therefore replays, in advance, the users that took under 10 s,
which is about what a restart costs a person. That figure is a judgement, and the fuzzer's expensive cells take 1 s, so the fuzzer
does not exercise longer ones. For those, a saved change is known in advance, and only a new one leads to the error. After a restart
that change is a saved one, so the error does not recur.

## Wrong answers found on the way

- A kernel replayed a cell after its library had changed, and accepted the result if the values with content were equal. A generator
  could then hold numbers from the later state. That replay is now refused.
- A replay that ran a script which it had written ended staging, and published its files over those of later cells. Such a call now
  fails if a later cell may have written those files.
- A replay in the middle of a cell ran inside that cell's `with` blocks, so it computed under `decimal.localcontext`,
  `pd.option_context` or `mock.patch`, and printed into `redirect_stdout`. It now gets the context variables and output targets with which
  the cell began, and its own options. It is refused after a patch. The fuzzer has no such blocks, and a review of the code found this.
- A library that a cell reached through `import_module`, `__import__` or `sys.modules` was not replayed. The first is now observed. The
  other two count as a use of every library that the notebook imported. A first rule for earlier cells' functions looked only for a global
  `sys`, and missed four of five other spellings: a default argument, `getattr`, `from sys import modules` and a local module. All five
  count now. Observing the access through a subclass of the module type was not built, because importlib creates modules as `type(sys)`.
- A kernel that tried a failed replay again ran the earlier cells of its plan twice, and so appended twice to a library's list. Those
  cells are now refused. Refusing every second replay was not chosen, since most changes are idempotent. A second replay fails instead
  if it is seen to change the library again.
- A failed replay counted as having made its library changes, so the next user of the library was saved under a state that the
  process never had. The library now counts as changed by a discarded cell, whose users are not saved.
- `load_checkpoint` inside a kernel gave that kernel's own object of a library, not the saved one.

## Wrong guesses

- That the five notebooks which printed their result and then failed had lost a race. Their last cell had been restored, and the
  replay began while the kernel prepared for the next one.
- That the replay of an expensive cell after its library had changed was rare. A defect hid it: the search through an unsaved
  object reached `builtins`, where a kernel has two functions of the debugger. Every use of a generator or connection thus counted as
  a use of an opaque library, and all such cells were replayed in order, expensive or not.
- That a staged write leaves the real file alone. The overlay opened it to get the right error, and the interrupted cell took that
  for another process's write.

## Left

A replay is still refused if the cell keeps a temporary path and `TMPDIR` differs, or if an unsaved object holds one of the cell's Dask
graphs and the keys differ. A lookup in `sys.modules` is missed if an installed library makes it, or if `sys` is only passed as an argument.

## After an omitted replay

A kernel that refused or replaced a replay lacks that cell's changes to a library. Cells that used the library were not saved, but
two wrong answers remained. A second attempt of the failed cell succeeded, without those changes. And a later replay rebuilt a generator
without them, which passed for the saved one, so its reader's result was saved for everyone.

| Option | Verdict |
| --- | --- |
| Save nothing until the process restarts | Rejected without a measurement. A second Run All after a changed input replaces a replay, so it would end saving in ordinary kernels. |
| Retry a replay that was refused before it started | Rejected on reading the code. A refused setup cell would fail every later cell, and the kernel's idle period too. |
| **Refuse a replay whose lineage has an omitted one, and repeat a refusal at each use of its library** | Chosen |

An executed cell needs no such rule. Its values are identified by their content, or by a random digest, so only a replay can pass wrong objects for saved ones.

A replaced execution is another case. The kernel then has the changes of the new execution alone, as a run from top to bottom does. ipykernel
would have those of both. The test had expected ipykernel's state, which needs an input that no longer exists, and now expects that of the fresh run.

**Failed tasks.** A replay executes a failed task again, and may get a result. Refusing every such replay would also refuse those whose failure
repeats. The replay instead compares the results of the tasks that failed or were volatile, in either execution, with the saved table.

**No fix: an absent input.** A cheap cell under an import or `--from-cell` is left out of a replay if its input is absent and no library change was seen.
Only executing it could show an unseen change, and that needs the input. Refusing, or not saving, would stop the edits of every partner whose
notebook opens its data with a library outside the core. The run names the cell, and the manual states the limit.

## An edit of the refused cell

An independent test found that a refusal ended only if the cell ran with its old source. After an edit, the cell itself failed with
the error that asked to run it, and so did every user of its libraries. A request with the same cell id and another source now ends
the refusal before its lookup, because the edited cell may be restored instead of executed.
