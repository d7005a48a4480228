# Depending on part of a variable

## Problem

Editing `config["colormap"]` reran a cell that read only `config["count"]`. Editing one function of `utils.py` reran every cell that
called another as `utils.name()`, although `from utils import name` did not.

## Options

| Option | Why not, or what it costs |
| --- | --- |
| A dictionary subclass that records keys | `type(config)`, `json.dumps` and native code see the difference. Not built. |
| Analysis of the source alone | `globals()["config"]`, `df.eval("@config")` and a task's serializer read the whole. Not built. |
| Bytecode that selects a constant part, and a check that each observed lookup came from that bytecode | Built. Any other access depends on the whole. |

A value has parts only if it has at most 100 of them and 16 KB, because each is hashed by itself. Two parts that share an object have
no digest: `config["a"] is config["b"]` would not show in them. tests/reruns/cases/parts.toml has these counterexamples.

## Functions, tasks and nested entries

That first rule knew one spelling, in the cell's own code. An expensive cell usually calls a function, so an edit of the threshold in
`config` still executed it. Of ten ordinary cells in `unread_entry_beside_other_spellings` and `unread_entry_beside_block_function`, none stayed restored.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Which entries an earlier cell's function reads | Selectors in each function's record, not built: `load(config)` depends on what `load` is at the call. Only observed loads, not built: a long loop and a forked child are not observed. | When the cell ends, the variables that name `config` are encoded again, and all their code is analyzed. Code that was seen to load it is added. |
| `get`, `in`, nesting and arguments | Bytecode, not built: it needs the stack. | The syntax analysis of [tasks](used-parts.md), for top-level statements too. Code without source, as under `%%time`, keeps the bytecode rule. |
| A serializer's lookup | Ignoring it, not built: on a worker, a helper that inspects its caller's frame would go unseen. | It counts as a read of the whole unless the task's own selector omits an entry. |
| Which function `load` was | Its value at the end, which is wrong after `mock.patch` or a second `def` | That value, unless the cell rebinds the name or has it in a string |

I expected one serializer, and there were four. Dask's `tokenize`, the key of a layer's summary and the table of a graph's constants each look the global up too.
The last two now ask the selector. A token may be older than `config`, since it then names a step with the same behaviour.

A comparison of 36 cells with plain Python found two stale ones in my first version, which analyzed only the code that names `config`. A local module's helper read its caller's
`f_locals`, and another swapped a callee with `global` and swapped it back. The cell's other functions and local modules are now searched for both. Tasks had the first fault already.

Independent testing with 36 notebooks then found ten stale cases, all through code that the analysis did not see. Every ordinary spelling, alias, key order and mutation was right.

| Stale | Rule |
| --- | --- |
| An installed library read `f_locals` in a cell, or `f_globals` in a task or a forked child; a helper used `inspect.getargvalues`; `mock.patch.multiple` replaced the callee | A library that is not audited, or is in `REFLECTIVE_PACKAGES`, may do either. Beside one, a cell follows no argument and a task omits nothing. |
| That library's function was unpickled by the cell, or was a task's argument | Unpickled modules count for the cell. A call whose argument has such code gets an identity that covers whole globals. |
| A helper's `query(..., level=1)` | Any computed lookup in the cell's other code counts as a read of frames. So does code that is too large to search. |
| `!echo {options}` in a function | A function that names `get_ipython` uses its variables whole. |
| An import in a class body shadowed the callee | Imported names are bound names. |

Observing the reads was rejected, and not built. `f_locals` raises no audit event, `logging` and `warnings` obtain frames all the time, and a task's identity
precedes its execution. The price is that a task which uses an unaudited library executes after any edit of `config` or of a docstring, as in 0.3.0.

Code that first reaches a task on the worker, from a Ref, a pickle file or a graph's data, is unknown at submit. It made a task stale in all three ways.

| Option | Outcome |
| --- | --- |
| Omit nothing from any task | Not built. It gives up the reuse of every task after an edit of `config`. |
| Make a task that loads such code volatile | Not built. A task with a pickled model would never be reused, and a call after an edit could still join a running one. |
| Send guards in place of the omitted entries | Not built. A program that works in plain Python would fail. |
| Abort, and submit again with whole globals | Not built. Every run would start the task to learn its identity, even one that is reused. |
| **Record the digest of the whole globals as an observation** | Chosen. The calls keep their fingerprint, and each version of `config` is a variant. |

The worker applies the client's rule to what it unpickles: names through the `pickle.find_class` audit event, and recell's own code objects and module references
in the decoder. Code that it cannot analyze counts too: a user's module by reference, and cloudpickle's functions. Nothing is watched unless the identity omits an entry.
I had [rejected](used-parts.md#options) observations that hold for one definition, because cells and parents merge them. Each now translates it:
a cell into reads of whole variables, and a parent into its own digest. In any other check, such as that of a Dask summary, it counts as changed.

My first version missed a joblib process that loaded the pickle. A forked child reports through one byte of shared memory. A spawned one has no hooks, so
using such a pool counts by itself, and that task executes after any edit of `config`, as in 0.3.0. Without the observation, all 8 cells of the loader test
were stale, as were a delayed call and calls that were submitted between edits. The cost of the watch was not measured.

An independent test then found that only the worker recognized `eval` as a value. With `parsers = {"expression": eval}` among a task's globals, or
`evaluate = eval` in a local module, no code object that the client analyzed named it, so tasks, delayed calls and a forked pool were stale. The encoder now
reports a reference to `eval`, `exec` or `globals`. A cell that has forked searches the variables that it read for one, up to the size at which it searches them for functions. A larger or unsaved one counts as holding one.

More cells now have only reads of parts. Kernel notices, replay lineages and the dashboard had looked only at whole reads, and now share `list_read_variables`.

**Cost.** 200 cells that each pass a `config` of 44 entries to a function took 3.2 to 3.4 CPU-s, against 3.6 to 3.9 s before. Three alternating runs on a shared machine,
with unrelated changes in between, so they show only that the analysis is small beside a cell's other work.

## Left

| Case | Why |
| --- | --- |
| `config` as a task's argument | An unread entry can be what tells [ensemble members](used-parts.md#arguments-stay-whole) apart. Narrowing only an argument that is the global itself fails on `config["member"] = index` in a loop. |
| The cell that keeps `years = config["years"]`, for a list, or that reads both | The two variables are saved together. Other readers ignore that group. |
| A class as the record | Instances and subclasses reach its attributes without loading its name. |
| A formula library, `eval` or a computed `query` | They read a callee's locals, which nothing observes. Only the first rule applies. |
