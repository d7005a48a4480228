# An empty etcd member voted under its former identity

**Found by** the independent tests of the cluster under faults and of the operator's tools.

**How it showed.** One member was down during a commit. After a power loss, a second member started first, with a replaced
disk. The two formed a quorum, the notebook vanished, and `gc` deleted its results. If the peers were only briefly unreachable, the
empty member instead panicked at every start ("tocommit is out of range").

**Cause.** An empty member that got no answer assumed that the cluster was being created, and bootstrapped with the member id
that it had before. A lagging peer that listed it as never started had the same effect.

**Fix.** An empty member never uses an earlier id. It waits until a quorum has removed and added it, or until every member
answers that it is waiting with an empty disk. In that case one nonce from each waiting process goes into the cluster token, from
which etcd derives all ids.

**Rejected.** A single-use creation token in the node files. Under systemd the operator copies those files, so a rebuilt machine
would get the unused token again from the administrator's directory.

**Test.** `test_empty_etcd_member_forms_no_quorum_with_a_lagging_one` in `tests/server/test_lost_state.py`.

**Cost.** The first start needs all members instead of a majority. If two of three die between agreeing and writing their
logs, the third must be emptied. Start-up time was not measured.
