# A replay staged the writes of other threads and programs

**Found by** the review of replays.

**Symptom.** A kernel refused to replay a cell that wrote a file while a thread was busy. A file that an earlier cell's program wrote during a replay was lost.

**Cause.** Staging applied to the whole process tree, and only the running cell's programs caused a refusal.

**Fix.** The supervisor gets the ids of the notebook's threads and the outputs of the saved execution. The calls of those threads reach the real files. So do those of earlier
programs, unless they name an output. Beside a busy thread, a pool or new program may serve either side: its write to an output fails, and the replay is refused.

**Test.** `test_replay_beside_thread_discards_only_its_own_files`, `test_replay_keeps_file_of_program_from_earlier_cell` and
`test_program_of_replay_beside_thread_overwrites_no_later_file` in `tests/notebook/test_replays_beside_threads.py`.

**Left.** The refusal remains in the middle of a cell (`tests/known_bugs/scripts/notebook/kernel_refuses_replay_beside_thread.py`), and for a cell that removed files or ran tasks.

**Cost.** Beside a busy thread, a pool's or new program's write to one of the cell's outputs fails during the replay.
