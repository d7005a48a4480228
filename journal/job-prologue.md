# Variables of a job's prologue

## Problem

Under dask-jobqueue, `job_script_prologue=["export GRID_NAME=coarse"]` reaches every task. A recell task adopts the client's environment, so it read
its default instead, without a message, and an edit of the prologue restored that result. A comparison with ipykernel on a real SLURM showed it.

## Options

Only the chosen one was built; the others were rejected by reasoning.

| Option | Outcome |
| --- | --- |
| Run the prologue on the kernel's machine, and send the environment that it leaves | Exact for `source` and `module load`. But prologues also stage and delete files, and `rm -r /scratch/$SLURM_JOB_ID/*` means something else outside a job. |
| Let the job's values win, and put the prologue's text into each fingerprint | Tasks could run only in those jobs, so a partner's edit would wait forever. Colleagues whose prologues differ in one `conda activate` would share no result. |
| Set the variables in the kernel | The kernel would see values that it lacks under ipykernel. |
| Evaluate the plain assignments in the client, and fail a task that reads any other export | Chosen. |

## The rule

bash evaluates each unconditional `export` or `unset` that runs no command and refers to no variable of a machine or job. The values become part of the
tasks' view, so they are ordinary observed variables: any worker can run the task, and only readers rerun. A cell that used tasks depends on all
assignments at once. After an edit it executes, and reuses the tasks that read none.

The job script records the names that the whole prologue exported. A task that reads one of them in Python, with another value in its view, fails. Paths
into the activated environment and login variables are exempt, because `conda activate` sets those in nearly every prologue.

## Other workers and saved results

An independent test on SLURM ran a prologue with `source`, `module load`, `conda activate` and exports of `OMP_NUM_THREADS`, `PATH`, `TMPDIR` and
`$SLURM_JOB_ID`. The variables of the machine were right. A sourced `GRID` was silently absent from `sh -c 'echo $GRID'` and from `os.environ.copy()`.
A job also outlives its run by two idle minutes, so the tasks after an edit of the prologue usually run in a job that has not run it.

The client cannot know what `source setup.sh` exports, but it knows whether a prologue has such a command. If so, a task whose own code finds a
variable unset fails outside a job of that prologue, and its result depends on the prologue. Making every reader depend on it was rejected by reasoning:
libraries probe unset variables all the time, so colleagues with another `conda activate` would share nothing. In the job, the variables in a command's
arguments are checked too. Those in scripts are not, because a login shell names `MODULEPATH` and others that `module load` exports.

A cell's dependence on all assignments included the result of `export PATH=/opt/bin:$PATH`, so a colleague with another `PATH` executed every cell that used tasks.
Session variables are now a second group, on which a cell depends only if its tasks read such a variable or ran a program.
That was not enough: the value also reached later cells through the cluster object, and as a possible secret of the cell that made it.

## Running tasks in the jobs of their prologue

The rules above left wrong answers in scripts, libraries and `os.environ.copy()`, and failed a harmless `os.getenv("DEBUG")` on other workers.
Both came from running a task without the exports. Now a prologue with any command besides plain assignments restricts its tasks to its own jobs, as under Dask,
and they get its exports. The objection in the first table had two halves. Lookups need no job, and the id is in no fingerprint, so results are still shared.
A client that cannot submit a job fails those tasks with the scheduler's message, instead of waiting.

What a result depends on was decided by reasoning:

| Option | Outcome |
| --- | --- |
| Fail every task that could see an export | `module load` exports dozens of variables, so every `os.environ.copy()` would fail. |
| Make all of those volatile | A module that exports `HDF5_PLUGIN_PATH` would rerun every netCDF task for a colleague. |
| Put the prologue in every fingerprint | Sound for libraries too. But a move from `SLURMCluster` to `LocalCluster`, or another `conda activate`, would rerun everything. |
| Volatile for a read by name, which used to fail; a dependence on the prologue for the other readers | Chosen. |

The id covers the files that the prologue sources by name, so an edit of `setup.sh` starts new jobs. Files of the login are left out, because `source ~/.bashrc`
would otherwise separate colleagues.

The first test stalled: the idle jobs of two earlier prologues held the CPUs of its SLURM. A user at a job limit likewise waits up to two minutes after an edit.

## Learning the exports once

A result whose libraries read no export does not depend on the prologue, so it was reused after an edit that started to export a variable which they read.
Only a job knows the exports, but one job per prologue is enough. `scale` submits a task that returns the names which its job changed, and the store saves it like any other.
Its argument is the id of the prologue without `conda activate` and login files, so colleagues share it. The state of a library observation lists those names that the library reads.
A saved state that lacks one has changed. One that has more still holds, so a partner without the prologue loses nothing by this rule.

| Option | Outcome |
| --- | --- |
| Learn the names in the background | Not built. The first run after the edit, which is the one that matters, would be stale. |
| Make the names placeholders among the plain assignments | Not built. Every cell with tasks depends on all assignments, so an added `module load git` would execute them all. |
| Submit the task in the cell's own log | Failed. A volatile cell with tasks gets a random library lineage, so the cheap cells below it executed in every run. |
| A private log, and the wait excluded from the cell's cost | Chosen. |

The price is one wait in the batch queue per prologue, also if nothing else would execute, and again after `gc` has removed the unused entry. Bundles lack it.
A cell that uses such a library only in the kernel also executes once.

An independent test confirmed that under SLURM: a new prologue submitted one job and restored the cell with tasks, and neither a second run nor a client with an empty cache submitted another.
While the partition was down, the run waited with a notice that named only an internal function. The task is now named after the prologue.

## Exports that change nothing

A job inherits its submitter's variables, and the script sees only changes. An export that equalled the first user's value was therefore not learned, and a colleague
who lacked the variable, or had another value, reused a result from before the prologue. A test on SLURM gave `None` and `coarse` for `fine`.
Only the last option was built.

| Option | Outcome |
| --- | --- |
| A report per shell | Exact, but each colleague waits for a job before any lookup. |
| Trace the prologue with `set -x` or a `DEBUG` trap | Misses a `module load` that does nothing because the submitter had loaded the module, which is the likeliest case. |
| Report a digest of each inherited variable | Exact and free of reruns, but colleagues could test guesses of passwords that no notebook reads. |
| Count every inherited variable as computed | Colleagues with another `conda activate` line would share nothing that uses GDAL. |
| Report the inherited names and one digest of all values; mark the results that read one | Chosen. |

A library state that covers a variable of either shell gets a marker with the id of the prologue, without its login commands. A client with the reporter's digest does not need
the marker, since the report is complete for it. Any other client does. The price is one rerun, for such a client, of work that predates the prologue and whose libraries read a variable that is set.

The same blind spot was in the jobs: one that outlived its run served the next shell of its user without the unrecorded export. The id of the job's cluster now includes the digest.
