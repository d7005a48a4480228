# A thread saw the environment of a replayed cell

**Found by** the independent test of the documented limits.

**Symptom.** During a replay, a thread read an earlier value of an environment variable.

**Cause.** A replay applies its cell's environment, working directory, umask and module data to the whole process.

**Fix.** The replay is refused if it would change one of them beside a thread of the notebook. `recell run` then goes back and gives the result of a fresh run.
A view of `os.environ` per thread would not cover native code, programs or the working directory.

**Test.** `test_replay_does_not_change_settings_of_thread` in `tests/notebook/test_replays_beside_threads.py`.

**Cost.** A kernel refuses even if the thread never reads the setting (`known_kernel_refuses_concurrent_replay.py --settings`).

**Left.** A record lacks a change of directory that its cell undid (`known_replay_affects_running_code.py --temporary-directory-change`).
