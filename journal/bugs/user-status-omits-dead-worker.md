# A user's status and dashboard omitted a dead worker

**Found by** the independent test of the operator's tools.

**Symptom.** Under a `user` credential, a killed worker vanished instead of being shown as down.

**Cause.** Only an admin's cluster file names the workers, and a store node forgot a worker with its connection.

**Fix.** A store node remembers for an hour the workers that disconnected without draining, and lists them for callers other than admins.
A worker reports that it is draining before it stops.

**Test.** `test_user_sees_a_dead_worker_but_not_a_drained_one`.

**Cost.** A worker that is removed after its death, or a killed batch worker, is shown to users for the rest of that hour.
