# `doctor` did not report etcd's space alarm

**Found by** the review of [the alarm's fix](etcd-space-alarm.md).

**Symptom and cause.** `doctor` tested etcd's members with reads, which an alarm does not refuse.

**Fix.** With an admin's file it also writes a key, and prints the error with its remedy.

**Test.** `test_doctor_reports_the_space_alarm_of_etcd`.

**Cost.** An administrator's `doctor` makes a write to etcd.
