# etcd's space alarm stopped the cluster for good

**Found by** the independent test of contracts.

**Trigger.** Run histories fill etcd's quota.

**Effect.** No store node started again, even with a larger quota.

**Cause.** The alarm persists until it is disarmed.

**Fix.** A refused write disarms it, and its error names the remedy.

**Test.** `test_space_alarm_of_etcd_does_not_outlast_its_cause`.

**Cost.** The operator must still raise the quota.

**Later.** New runs now stop before the quota does; see full-etcd-stopped-its-remedies.md.
