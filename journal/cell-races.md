# Races between kernels that read different inputs

## Problem

P3 says that the loser of a race on a cell adopts the winner's record. A nondeterministic cell can read other files or variables
in each kernel, so the loser has to check that the winner's inputs held for it too. Three kinds of cell could not, and kept their own result:

| Cell | Why the check was skipped |
| --- | --- |
| Saved behind later cells in `recell run` | Those cells may have changed files, variables or the environment |
| Wrote files | Its own writes may have changed its inputs |
| Returned before its tasks in Jupyter | Later cells may have used its values. It never adopted a winner. |

## Options

| Design | Outcome |
| --- | --- |
| Check the winner's inputs on the saving thread | Wrong: after a later cell set an environment variable, it selected the result for that later value. A test keeps this case. |
| Redo the run from the cell | Not built. If a later cell has overwritten an input, neither record matches, and the cell executes on the overwritten file. |
| Upload in the background and publish on the main thread | Not built. The publish waits behind the uploads' fsyncs, and a long next cell would delay it. |
| Publish in the background, and hand only a contested race to the main thread | **Chosen** |

The main thread applies the cell's initial settings and validates both records. The cell's own observations stand in for inputs that
have changed since: a rival matches if its changed observations are among the cell's own, and it did not see the later state of another.
Entries that the cell's lookup had rejected are not rivals, so a rerun after a changed file validates nothing twice.

## What remains

- Two executions with different sets of read variables have different keys. They agree through a [verdict](bugs/racing-cells-kept-two-results.md),
  and a lookup follows it too. A hit repeats its request, because one request is not atomic across keys, and proposes
  a verdict on any entry under a later read set. The owner has usually published it already, so that is a read.
- The Jupyter kernel appends the winner, [if it can](#adopting-completely), as if the user had run the cell again. Dropping the cells that ran meanwhile, as `recell run` does,
  would discard interactive work, and waiting for the tasks would block the kernel for hours.

The first Jupyter test passed or failed by timing. A group counted as saved once its Refs were serialized, which is before the publish.
A reader now waits for the save whenever the tasks have finished.

## Three kernels, and a lookup that spans two saves

Both gaps were known from reading the code. Running one save between two requests of another reproduced them: 10 of the 60 schedules
of `test_three_executions_have_one_winner` gave two results.

| Gap | Rule now |
| --- | --- |
| A kernel adopted the first rival that it saw, without a verdict | Adopting and winning are one procedure, `_decide_race`. It lists the rivals again after it has seen its winner. |
| With three read sets, the middle execution declared its win before it checked the last one | Verdicts are proposed from the last read set to the first, and a win comes last. |
| A lookup read the list of read sets before two saves, and the loser's entry before its withdrawal | Every lookup that finds an entry repeats its request, also with one read set. |

The last rule costs one index request for each restored cell. Its time was not measured. An uncontested save makes as many requests as before.
All that the repetition needs is a reading of the read sets that starts after the entry was seen, so one request could serve a whole run of restored cells.
An alternative without a cost on hits was not built: the winner would leave a marker under each earlier key, and every reader of those keys would have to skip it.

## Adopting completely

Adoption left [parts of the loser](bugs/race-loser-mixed-two-executions.md) in place.

| Option | Result |
| --- | --- |
| Capture what every cell replaces, in order to undo it | Reasoned only. Each cell would pay for a rare race, and [that mechanism](going-back.md) kept missing cases. |
| Never adopt a cell that has files | Reasoned only. Two users in one directory would then keep both sets of files. |
| **Remove what the loser created, and keep its execution if anything else would remain** | Chosen. It needs nothing that is not recorded already. |

A file that only the loser's task wrote may have existed before, which no record says, so that execution is kept unless the cell had created the directory.

A Jupyter cell that returned before its tasks is replaced only if its output is equal and no later cell can depend on it. Deciding the race when the cell returns
is not possible: its record has the results of its tasks.

A first comparison of 63 kinds of cell reported library patches as right. Its last cell was the same for both users, so the loser restored it from the winner instead of
looking at its own process. With a cell that only the loser runs, a patch that only one execution had made gave a mixed answer.
