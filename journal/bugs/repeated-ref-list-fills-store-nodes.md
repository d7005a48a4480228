# A RefList that many calls received filled the store nodes' memory

**Found by** the independent test of limits, for a positional argument. The search for the same mistake found it for a keyword of many maps.

**How it showed.** 1,500 calls with a RefList of 40,000 results took each store node to about 2 GB.

**Cause.** Each call, or each group, carries the name of every result, and the client's window counted calls.

**Fix.** A client keeps calls back once a group's unclaimed calls name 500,000 results, and groups once the large ones with unclaimed calls have 32 MiB.
Running calls do not count, so the number of slots still sets the parallelism. The first count comes from a sample of eight calls.

**Test.** `test_window_limits_the_inputs_of_unclaimed_calls` and `test_maps_with_large_keywords_stay_in_the_client_while_the_workers_are_busy`.
