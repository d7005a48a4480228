# Review of bounds and of swallowed errors

A search that stopped at 200,000 objects restored an old answer. This review asked of each `MAX_` constant, slice and bounded loop in
`tracing`, `notebook`, `fingerprint`, `client`, `libraries` and `formats` whether reaching it reads as "nothing". Most were judged from the
lines that use them. A row says so if it was reproduced. `tracing/outputs` was reviewed with the races of outputs, and only skimmed here.

## Bounds that gave a wrong answer

All were reproduced, by the cases of `tests/reruns/cases/bounds.toml` unless the row names another test. bugs/bounds-hid-changes.md has the fixes.

| Bound | When it was reached | Now |
| --- | --- | --- |
| `internal_writes`: depth 4, 100,000 objects in a level | A write to a library's cache was missed | No bound |
| `library_functions`: depth 4, containers of 1,000 items | A cell that changed a cached native object counted as harmless | No bound |
| `quoted_functions`: depth 3 | A task's formula called the library's function in place of the user's | No bound |
| `assignments`: depth 8 | Tasks did not get a library's setting | No bound |
| `assigned_caches`: 3 aliases | Tasks did not get an item of a listed cache | Chains of any length, with each binding once |
| `audited_selection`: tables of over 32 items | Tasks did not get a changed row. Cells did, through `internal_writes`. | Tasks get the rows of a table that user code stores in by name |
| `path_literals`: the first 64 MiB of a text | A colleague's copy got the result for the wrong one of two files | The whole text, in blocks |
| `caught_errors`: 16,384 words | Under Python 3.12, no caught error was seen (bugs/caught-errors-unseen-in-python-3.12.md) | No bound; without the table, nothing is reused |

## Bounds that fail closed

| Bound | When it is reached |
| --- | --- |
| `plugins._MAX_CONTAINER_DEPTH` | The plugin counts as called by every cell |
| `path_flow.MAX_CALL_DEPTH`, `locators._MAX_PATH_SIZE` | The path's text is part of the identity |
| `programs.MAX_VARIABLE_COUNT` | The work depends on all environment variables |
| `fingerprint/open_handles.MAX_MARKED_FILE_COUNT` | All files of the cell count as open |
| `held_objects.MAX_ITEM_COUNT` | The record lists the object as changed, without a copy |
| `parts.MAX_PART_COUNT`, `MAX_DIVIDED_SIZE`, `part_reads.MAX_SEARCHED_SIZE` | The cell depends on the whole variable. See the general test for one exception. |
| `lazy_arrays.MAX_OBSERVED_READS` | The cache counts as inspected |
| `selection._MAX_COPIED_ARRAY_SIZE`, `mapped_copies.MAX_COMPARED_SIZE`, `import_files._MAX_HASHED_SIZE` | A digest, the page flags or the change time is compared instead |
| `input_set.MAX_REHASHED_*` | The work waits for the timestamps instead |
| `array_memory._MAX_PAIRWISE_COUNT`, `_MAX_OVERLAP_WORK` | The arrays count as overlapping |
| `recording/open_handles._MAX_LEASE_COUNT`, `untracked_calls._MAX_PATH_SIZE`, `atoms._MAX_PLAIN_DEPTH`, `expressions.MAX_LITERAL_*`, `summaries.MAX_EXPOSED_*` | The general code handles it |
| `temporary_directories._MAX_EXCLUSIVE_COUNT` | The cell is volatile |
| `assumptions.MAX_*_ENTRY_COUNT`, `cell_sequence._MAX_KEPT_OCCURRENCES`, `temporary_names.MAX_NAME_COUNT` | Work executes again, or a replay draws new names |
| `objects._MAX_RECURSION_DEPTH`, `MAX_RECORD_SIZE`, `MAX_VARIANT_COUNT`, `MAX_BLOB_SIZE`, the counts of retries and restarts | An error |
| `released_datasets.MAX_VISITED_OBJECT_COUNT` | The file stays open, so HDF5 refuses a write to it |
| `MAX_LINK_COUNT`, `MAX_LINK_DEPTH` (40), `MAX_STRING_SIZE`, `_MAX_THREAD_ID` | These are Linux's own limits |
| Sizes of caches, shards, batches, thread pools and prefetches; Dask's cost model | Only the speed changes |
| Lengths of previews, reasons and lists in messages; samples of estimates and provenance | A report is shorter |

`search_references` has no bound now. Its callers are grouping, borrowed memory, background jobs, threads' globals, the output history,
held files, options, exit handlers, idle code, replays and checkpoints. All want everything that a value reaches, so all gain from its
entering classes (bugs/unsaved-holder-misses-edit.md). Only grouping also follows weak and native references.

The bounds of the search for secrets (`sealed_urls`, `url_sources`) affect what a bundle reveals, not answers, and were not examined.

## Swallowed errors

I listed the handlers of `OSError` outside `tracing/outputs` with a script and read each.

| Kind | Examples | Effect |
| --- | --- | --- |
| The error gives a state that matches nothing, or volatile work | `checks`, `validation`, `signatures`, `hashing`, `input_set`, `update_journal`, `file_ages` | A rerun |
| An optimization is skipped | Preload servers, block caches, prefetches, `self_test_cache` (it saves only a pass) | Time |
| The process, thread or descriptor has gone | Reads of `/proc` | None |
| The user's own access fails in the same way | `configuration_files`, `local_modules`, `programs`, `environment` | None |
| Cleanup and diagnostics | `rmdir`, saved failed calls | A leftover |
| An unreadable `/proc/self/mem` | `caught_errors` | Fixed, as above |

These read an error as "nothing". I did not reproduce a wrong answer with any, and did not change them:

- `edited_packages` and `package_variables` skip an installed source file that cannot be read, and `binaries` one that cannot be parsed.
- `cell_files._resolve_links` finds no links in a directory that can be entered but not listed.
- `adapters/numpy._is_file_replaced` finds no entry for a mapping that `madvise` has split. One attempt gave the right answer.
- `ptrace._find_inherited_observer` ignores the calls of a new thread whose creator was killed before either reported.
- `file_locks._may_hold_lock` answers no if `/dev/fd` cannot be listed.

## The general test

`tests/reruns/test_low_bounds.py` sets each integer bound to 1 in the source as it loads, in clients and workers. A new constant is covered
without an edit. Assigning the constants after the import would have missed default arguments. CI runs one case in 16.
Its first failure was `handoff.MAX_ATTEMPT_COUNT`: one attempt gives an error, so the counts of retries keep their values.

A run of 114 further cases had one failure, `parts-shared_entry_changes`, which is still open. For a value without parts, a cell that
reads it and an alias of one of its entries depends on their being in one group, but not on which entry they share. So
`years is config['years']` is stale after `years` is bound to another entry of equal content (`alias_of_equal_entry_in_large_dictionary`).
The likely fix is an ALIASES read for all such variables in `cell_variables.py`, as for parts. It is untried, and would rerun more cells
after an edit that adds a member to the group. The remaining cases have not been run with low bounds.
