# Keeping the behaviour of Dask's threaded scheduler

## Problem

A notebook without a `Client` was written for threads. A task that ran `log.append(x); return y` changed only a copy, because
recell repeated in the kernel just the calls that returned `None`. Equal unseeded calls in two cells shared one sample.

## Mutation

| Option | Outcome |
| --- | --- |
| Guess from a `None` result | Built first. Wrong for every function that also returns a value or writes a file. |
| Send the mutated copies back | Not built: the appends of several tasks cannot be merged in general. |
| Make captured arrays read-only | Not built: code that catches the error, or only asks for a writable buffer, would change behaviour. |
| Hash captured objects before and after the call, and fail the task | Chosen. A failure saves nothing, discards staged files and stops the dependants. |

The client keeps the tasks that succeeded. A call that mutated nothing and follows no mutating call could have run first
under threads, so its result is valid. Three rejected files among 40,000 therefore cost three calls in the kernel.

Mutating *another call's result* matters only if something else sees that object. Checking only shared results would put the
graph's other consumers into a call's identity: adding `normalize(data, statistics)` would rerun `statistics`. So every task
reports which operands it mutated or returned, and the client decides.

CPU time of 120 tasks, single runs on a loaded machine:

| The function's global | With a `Client` | Without |
| --- | --- | --- |
| A 100 MB array | 1.0 s | 7.7 s |
| A dictionary of 10,000 lists | 1.7 s | 10.1 s |

That cost is why tasks under a `Client` are not checked, although it makes adding one rerun some calls.

An independent review found what the first version got wrong:

- Reading an unchunked dataset fills its cache, which looked like a mutation. Such a variable now counts by its file for as
  long as its data equals the file's.
- `done.append(i)` beside a progress log raised an error, because the append to the log cannot be undone. Suppressing the
  second append would be wrong if its text depends on the mutated state. Functions whose bytecode shows both now start in
  the kernel, and the error remains for the others.
- Figures and `os.environ` were not watched.

Wrong guess: that bags need this too. Their default scheduler uses processes, and the comparison with plain Dask failed.

## Samples

Salting a random call with its cell's source would redraw on every edit of that cell. Instead the number of graphs in which
a function has drawn is part of its calls' identity, and is saved as a setting of the notebook.

That makes a false positive costly: a lazy variable would be recomputed in each cell that uses it. The detector had three:
`np.random.seed(i)` inside a task, importing `numpy.random`, and `RandomState(42)`, which reads entropy and then discards it.
It now ignores those, and the UUIDs that libraries make for locks. It had missed `random.Random()`, `os.urandom` and `uuid4`.

A subprocess's draws are unobservable. Counting every subprocess as random was not built: the count is per function, so a
trial `compute()` inserted before a graph of `cdo` calls would rerun them all. Letting any name in the code decide, as for numba,
failed two tests: seeded functions were repeated. The string literals of the function that starts the subprocess decide
instead. A program that draws without such a name in its command still shares its sample.

A notebook's seed did not reach `sklearn.utils.shuffle`, because only functions with such a name had their generators watched.
Watching every call was not built: the watch is part of a call's identity, so adding a seed would rerun deterministic calls.
The client instead repeats the calls that the detector reported. The detector does not say which generator drew, so a library's
own unseeded generator also moves its call to the kernel. Volatile calls stay, because they cannot be repeated.

## Removing the guesses from code

Five decisions came from regular expressions over a function's pickle. They lost the figure of `Series.hist`, repeated a function
whose docstring said "sample", and moved a call to the kernel for a disabled `logging.debug`. The reason for each had been that a
check was part of the call's identity, so it could not be applied to every call. The checks are now outside the identity: every call
saves what it changed, and each client decides from that. The submitter also sends what it shares, so that the task can fail early.

| Guess | Replacement | Rejected |
| --- | --- | --- |
| May change the environment, directory or figures | Compared before and after each call | |
| May use a seeded generator | The same, so a library's own unseeded generator now stays on workers | |
| Uses `logging` | Records are forwarded like warnings. The call moves only if its saved result lacks a level that is now enabled. | Moving every call that emits: one `INFO` line of a library would make a graph serial. Saving all levels: libraries emit many debug records. |
| May be random, so number its calls by position | Equal calls get ranks only after one has drawn (`client/samples.py`) | Numbering every call: an inserted file would rerun all later blocks. Resubmitting after the graph ends: `persist()` with a `Client` does not wait. |
| A subprocess names a generator | A delayed call that ran a program is counted by itself | Counting its function: a trial call would rerun a whole graph. Blocks are exempt, or a lazy `cdo` step would run in every cell. |
| Visibly mutates a variable and appends to a file | A call that holds a mutable object stops before it opens a file for update | Suppressing the second append. The cost is that a read-only dictionary of options now also moves an appending call. |

Blocks are now hashed too, so an in-place change reaches a later step as it does under threads.

## Imports made for their effect

`IterativeImputer` raised in a task, because only the kernel had imported `enable_iterative_imputer`.

| Option | Outcome |
| --- | --- |
| Import all of the notebook's modules in tasks | Not built: they would join each call's identity, so a new import would rerun everything. |
| Retry only some exception types in the kernel | Not built: a missing backend, accessor or codec can raise any type. |
| Retry any exception in the kernel | Chosen. A call with a real error executes twice, unless it had a lasting effect. |

The first failed call is retried at once and its value is kept, so a real error does not wait for the later tasks.

## numba's frozen globals

Under threads, a task compiles the kernel's own function, which then ignores new values of its globals. Freezing at submission
would be wrong for a function that no task called. Each call therefore records the functions and argument types that it
compiled, and a client without a `Client` freezes those, also for reused tasks and summaries. The kernel compiles nothing.
Results that 0.1.0 saved have no such record, and freeze nothing.

## Persisted blocks

Under threads, `block += 1` in a function changes the persisted array that the block belongs to.

| Option | Outcome |
| --- | --- |
| Raise an error, at once or at the array's next use | Not built: clipping a persisted block in place is common, and repeating it is harmless. |
| Replace the Ref in the block's Future | Not built: saved layers and restored variables hold copies of the Future. |
| Repeat the call in the kernel, and map the block's key and content to its new content in a setting | Chosen. Every cell that reads a persisted block depends on that setting. |

The call may receive a view, so the kernel evaluates one block of each distinct chain of steps and tests whether it shares memory.
`(persisted + 1)` thus stays on workers. The cell is volatile, because a key follows the files' times while its variable's digest
does not.

Two arrays persisted from equal graphs have equal keys, so at first they changed together. Each now has a label in its Futures.

| The label | Outcome |
| --- | --- |
| Random, or from the cell's source | Not built: any edit of that cell would rerun every cell that reads the array. |
| The same, but outside the variable's digest | Not built: a restored `array + 1` would keep an earlier label, and miss the change. |
| The digest of the blocks, and the first number that no earlier equal array has | Chosen. A cell depends only on earlier persists of equal contents. |

In Jupyter, running the cell again would take the next number and rerun all later cells. The kernel therefore frees a cell's labels
before it runs again. A persisted dataframe never changed at all, because tasks hashed only arrays. They now hash partitions too, twice
per call, at 6 ms for a million rows of four floats and 76 ms for a million Python strings.

A persisted view, such as `persisted[::-1].persist()`, was a copy, so changes passed in neither direction. The same test for shared memory
now runs when an array is persisted, and each view keeps its steps and its block as one fused task. That costs the kernel one block for each distinct
chain of steps. Updating a stored copy after each change was not built: a graph that changes both the view and its array would lose one change.

## Samples of subprocesses and unfinished graphs

Distinct results among 20 equal `map_blocks` graphs whose function reads `/dev/urandom` through `head`:

| Scheduler | One `compute()` after another | All persisted |
| --- | --- | --- |
| Threads | 20 | Not run |
| `dask.distributed` | 20 | 1 |

So the exemption for blocks was right only for a `Client`'s `persist()`. Every stage now has a digest of its code and ancestors, without
their sample counts, and one setting per function lists the digests that were used, at 16 bytes a call. That removed the limit of
256 calls. A block counts only if its own task waited for a child process, so a library that starts a program once per process
repeats only those tasks. Summaries keep a lazy `cdo` step from running in every cell.

A Jupyter cell can end before its `persist()` shows whether it draws. Waiting would block the kernel for a whole task, and counting
every such function as random would repeat deterministic work. The cell instead marks the count as undecided, which reruns later
cells that drew from the same function, and becomes volatile if its tasks do draw.

## Dask's own tests

With these changes and forwarded warnings, the tests that fail only on recell went from 14 to 5.
