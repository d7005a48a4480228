# Architecture

## Problem

Dask's scheduler costs 0.2 to 1 ms per task in one process, and its results die with the workers. A cache bolted on
top still sends every task through that scheduler: in the peer measurements that preceded this project, Dask with
joblib.Memory took 55.7 s for 40,000 unchanged no-op tasks, against 54.5 s with no cache. The cache has to sit in front
of scheduling, and neither may be one process.

## Options

Only the last was built. The others were rejected on earlier measurements of their building blocks.

| Option | Figure | Verdict |
| --- | --- | --- |
| Central scheduler with a cache | 8 to 40 s for 40,000 tasks; a storm has 2.4 million | One Python process is the ceiling |
| Task records in etcd | 4,400 to 5,800 keys/s in the largest transactions allowed | A tenth of the target; kept for refs, pins and placement |
| Files on a shared file system | 895 durable small files/s from one thread | No duplicate merging, unreliable locks, one copy |
| The index is the scheduler | One batched round trip per store node | Chosen: the node that owns a fingerprint answers, queues, merges and commits it |

## What build systems taught

- **BuildXL:** inputs are observed, so a lookup has two phases. A key holds a list of entries, each with the inputs that
  it saw. Publishing appends and returns the whole list, and every reader takes the oldest match. That one rule
  gives one value per fingerprint without the store understanding files.
- **Nix and DICE:** key on the content of inputs, never on their producers. A rerun with equal bytes then stops the
  invalidation, and entries from two sites cannot contradict each other's descendants.
- **Bazel without the bytes:** a reference can outlive its content, and retrying hits the same dead entry. A lost result
  therefore flags its entry before it is recomputed (lost-results.md).
- **restic, Nix and the Docker registry** each have a path to data loss through an "already have it" answer that pins
  nothing. Here every hit and deduplication answer stamps the object.
- **ccache** misses headers that were sought and absent. Absent paths and listings are observations.

## Representation

The budget for a cached task is about 10 µs in the client, which rules out an object graph per task.

- A content reference is plain `bytes`: a tiny value itself, or a root digest and size. A no-op task therefore needs no
  blob and no second round trip, and its arguments enter the fingerprint without a hash of their own.
- A `map` is one batch of columns. A `Ref` is a column and an index, created on demand.
- A value's digest is the root of its stored tree, so identity and storage share one pass over the bytes.
- An import's namespace is hashed into the key. Store nodes, replication and queues know nothing of namespaces.
- Clients and workers reach the coordinator through a store node, so a thousand workers never connect to etcd.

## A wrong first choice

Refs first hashed by content, so that they compare equal after a restore as they did before. That made the common
`{f.submit(x): x for x in xs}` wait for each task in turn, silently. Hashing by identity would give different answers
in restored and fresh runs. Refs are now unhashable, with an error that says what to write instead.
