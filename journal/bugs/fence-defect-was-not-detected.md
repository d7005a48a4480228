# The fault simulation stopped detecting a missing fence

**How it showed.** After the eviction of slow nodes was added, none of the seeds 0 to 59 detected the seeded defect "no fence", and the test was changed to
begin at seed 60. That hid the loss of sensitivity.

**Wrong guess.** We suspected that eviction had removed the situations that need the fence. It had not. With the defect, we counted the writes that the fence would have refused:
62 of the seeds 0 to 68 delivered at least one, and only seeds 60 and 67 ended in a wrong answer.

**Cause.** The only check was the clients' history. A write of an ended epoch reaches it only if it stays on a backup, differs from what the primary has, and that backup
then becomes the source of an answer before the key is written again. At 2 of 69 seeds, a set of 60 seeds detects nothing with a probability of about 17%.
Any change of timing draws a new set in effect, since one generator drives the faults, the network and the clients. The earlier detection, first at seed 56, was chance too.

**Fix.** The simulation now also checks the rule itself, at the storage engine: a node stores a record only if the primary of the node's current epoch has stored it.
The check draws no random number, so workload, faults and timing are unchanged. The search covers seeds 0 to 59 again, in order.

## A second test that passed by chance

`test_results_keep_their_order_across_batches_pages_and_an_empty_disk` refills a disk whose median latency is 100 ms, which later became the threshold of eviction,
and waits until all nodes are up. Before any change to replication, 2 of 8 other seeds timed out, in probations that doubled. The test now raises that threshold, so the
backfill must finish on the slow disk, as when the test was written. Its seed, workload, delay and timeout are the same.

**Independent check.** With the monitor disabled, the clients' histories alone detected the missing fence in seeds 2, 5, 9, 12, 13, 15 and 20; the search was stopped before seed 59. All eight seeded defects are found within seeds 0 to 59.
