# A loop of small maps overloaded the store nodes

**Found by** the independent test of limits.

**How it showed.** 4,000 maps of 10 tasks took over 150 s, against 2 s as 40 maps. With 13,000 maps the nodes were declared down in turn.

**Cause.** Each map with its own keyword has a lane, and every pull and tick examined all lanes.

**Fix.** An event examines a [bounded set](../limits.md#lanes) of each user's lanes.

**Test.** `tests/execution/test_large_jobs.py` counts the function calls of each event for two numbers of maps. It replaces a script that compared CPU times.
