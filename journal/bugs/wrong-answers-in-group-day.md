# 7 of 240 answers were wrong in a simulated day

**Found by** the [simulation of a group](../group-day.md).

**Symptom.** Seven answers failed their check, all after a second generator of edits had started with the same users.

**Cause.** The benchmark. Two runs of one user share a notebook file and an answer file, so each can check the other's answer.
An earlier attempt did not reproduce that. It does with pauses of 2 s, at e679f642, with 2 store nodes, 3 workers and 60 files:

| Generators | Edits | Wrong answers |
| --- | --- | --- |
| Two with the same two users, until one failed because the other had deleted its answer file | 35 | 2 |
| The remaining one | 112 | 0 |
| Two with two users each | 251 | 0 |

That this also caused the original seven is inferred, from the equal setup and symptom. The original files are gone.

**Fix.** `benchmarks.archive.group_day` locks each user, and refuses a second generator.
