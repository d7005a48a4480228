# A partly cut controller took out a whole replica set

**Found by** the independent test of request histories.

**Trigger.** The controller loses its links to a minority of nodes that share partitions.

**Effect.** Those partitions were unavailable until the links returned.

**Cause.** Only a majority could replace the controller.

**Fix.** While partitions are unavailable, a node without contact takes the lease if it reaches more members than the
controller.

**Test.** `test_controller_that_is_cut_off_from_a_replica_set_is_replaced`.

**Cost.** Such a cut now causes a change of controller; its duration was not measured.
