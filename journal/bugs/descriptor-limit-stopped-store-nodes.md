# A burst at the descriptor limit ended every store node

**Found by** the independent test of limits, with 120 clients under `ulimit -n 128`.

**Cause.** Connections took every descriptor, and the next flush's EMFILE counted as a failed disk.

**Fix.** A listener stops accepting while only the top quarter of the descriptors, at most 512, is free. The log, the index and the register retry a write that lacked descriptors or memory.

**Cost.** Three system calls for each accepted connection. Under a low limit, a quarter fewer clients connect at once.

**Test.** `tests/rpc/test_descriptor_reserve.py` and `test_write_waits_for_a_free_descriptor`. The original script passed; its 120 processes are too costly to keep.
