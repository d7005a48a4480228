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

## What remains

The client cannot know what `source setup.sh` exports without running it. A task that runs on another worker, or was saved before that line was added,
has the client's variables, and nothing fails.
