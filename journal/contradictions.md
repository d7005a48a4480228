# Contradictions between the requirements and the manual

An independent list of the project's promises found twenty places where two statements could not both hold. Each is either an
inaccurate sentence, which was corrected, or a defect of the product, which no sentence can settle.

| # | Subject | Outcome |
| --- | --- | --- |
| 1 | Two copies against the embedded cluster | Sentence: P1 needs several machines, and `--stores 1` keeps one copy. |
| 2, 18 | `import --attach` commits before its results are copied or verified | Product: the checkpoint is [pending](bugs/attach-commits-before-results.md), and a [corrupt result](bugs/damaged-attached-bundle.md) is a miss. |
| 3 | One result for each fingerprint | Imports have their own namespace, and a lost result is replaced; both are stated limits of P3. Racing kernels are a defect, `tests/notebook/regressions/racing_cells_keep_two_results.py`. |
| 4 | What a fingerprint includes | Sentence: P3 means the fingerprint with its variant. |
| 5, 15 | A third outcome of a read | Sentence: an unreachable copy is not a miss, and the read fails after 120 s. Recomputing would give a nondeterministic task a second result. |
| 6 | Which checkpoints `gc` keeps | Sentence: a commit replaces the earlier ones of its run. |
| 7, 8, 9, 10 | Stale answers, inexact restores, unstaged writes and unobserved changes | Product. The manual's lists and the README's known issues hold what remains. |
| 11 | `verify` finds every stale result | Sentence: it does so within its limits. |
| 12 | Dask calls are never repeated | Sentence: the page says which calls are saved. |
| 13 | Dask notebooks run unchanged | Sentence: the README names the exceptions. |
| 14 | `gc` under a failing node | Product, fixed: a node that keeps failing is kept out until the cycle ends. |
| 16 | Cancelling | Sentence: tasks are killed once no call of their map is awaited. |
| 17 | Users who cannot read the inputs | Sentence: the guarantee is about lookups. |
| 19 | 60 s against 65 s | Sentence: the timeout is 60 s, and the next cycle applies it. |
| 20 | Jupyter's debugger | Sentence: it is not enabled. |
