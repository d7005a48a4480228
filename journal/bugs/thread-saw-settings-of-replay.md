# A thread saw the environment of a replayed cell

**Found by** the independent test of the documented limits.

**Symptom.** During a replay, a thread read an earlier value of an environment variable.

**Cause.** A replay applies its cell's environment, working directory, umask and module data to the whole process.

**Fix.** The replay is refused if it would change one of them beside a thread of the notebook. `recell run` then goes back and gives the result of a fresh run.
A record lacks the changes that its cell undid, so audit handlers refuse those before they happen.
A view of `os.environ` per thread would not cover native code, programs or the working directory.

**Test.** `test_replay_does_not_change_settings_of_thread` and `test_replay_does_not_change_settings_of_thread_temporarily` in `tests/notebook/test_replays_beside_threads.py`.

**Cost.** A kernel refuses even if the thread never reads the setting (`tests/known_bugs/scripts/notebook/kernel_refuses_concurrent_replay.py --settings`).
