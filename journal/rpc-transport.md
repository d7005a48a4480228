# RPC transport: one kind of credential, and no encryption inside one machine

## Problem

Every connection must be authenticated, loopback included, because login nodes are shared. Earlier measurements put TLS at
about 0.55 GB/s per core against 1.5 GB/s without it. A 1 GB checkpoint crosses two connections (client to primary,
primary to backup), so on one machine TLS alone would use more than the time allowed for the whole checkpoint.

## Options

| Option | Verdict |
| --- | --- |
| TLS everywhere | Built: it is the path between machines. Measured below. |
| HMAC challenge on loopback, TLS elsewhere | Not built. It saves the 12 ms handshake, but it needs a second kind of credential, with its own expiry and revocation. Every verifier needs the cluster secret, and workers, which run under users' accounts, also accept connections. |
| Unix sockets with `SO_PEERCRED` | Not built. It identifies an account, not a credential, and every node would need two addresses. |
| TLS handshake, then plain bytes on the same socket | Chosen. |

The first sketch of the last option dropped encryption whenever the peer's address was a loopback address. That is unsafe.
Another user of the machine can bind the port of a stopped store node, relay a client's handshake to a live one, and then
own an authenticated plain connection. So each side sends, inside TLS, a digest of the host name and both socket endpoints,
and encryption ends only if the digests are equal. A relay makes two socket pairs, and the traffic stays encrypted.

asyncio cannot end TLS and keep the socket, so the channel drives `ssl.MemoryBIO` itself. That also makes it a state
machine without I/O, which the tests fuzz.

## Measurements

`python -m benchmarks.rpc`: two processes on a shared 32-core machine, Python 3.11, three alternating runs.

| | Plain after the handshake | Encrypted | Bare uvloop prototype, plain / TLS |
| --- | --- | --- | --- |
| Connect, ms | 11.6–17.7 | 12.6–14.8 | |
| Serial calls/s | 7,300–8,200 | 5,700–7,400 | 6,500 / 3,700 |
| Calls/s, 64 in flight | 59,000–93,000 | 42,000–51,000 | 84,000 / 47,000 |
| Bulk, MiB/s | 1,810–2,490 | 560–780 | 1,430 / 540 |

Ending encryption gains about 3× on bulk data. Typed methods, timeouts and backpressure cost nothing that shows against the
prototype (which used 1 MiB messages, against 4 MiB here).

## Wrong guess

The prototype's TLS fell to 0.2 GB/s without raised glibc `MALLOC_*_THRESHOLD_` values, so nodes were expected to need
`mallopt`. With the thresholds raised, this transport gave 1,780–2,740 MiB/s plain and 600–670 MiB/s encrypted, which is
within the noise of the figures above. The likely reason is that it encrypts in 64 KiB slices, below the `mmap` threshold.
The transport sets no allocator options.

## Receiving in place

The event loop copied each read into a new `bytes`, and the parser joined those. Now the kernel writes the rest of a
large unencrypted frame straight into its final buffer. Store nodes also raise glibc's thresholds, because they hold
several 4 MiB messages at once. Together (not measured apart; one run each on a loaded machine), store CPU per MiB
written fell from 6.5 to 5.2 ms, and per 16 KiB blob from 148 to 125 µs.

## A store node that only some clients reach

The controller judges nodes by their links to each other. When one store node lost its links to a third of the
workers, it stayed in the placement map and the p99 of a small edit rose from 1.6 to 14.8 s.

| Option | Verdict |
| --- | --- |
| Clients report the node, and the controller evicts it | Not built. One badly connected client could evict every node, and each eviction copies that node's data. |
| Nodes forward requests | Not built. Queues push messages and identify a worker by its connection, so every service would need a proxy and a delegated identity. |
| A node forwards the bytes of a connection | Chosen. TLS stays end to end, and no service knows about it. |

A ping cannot tell a dead link from a saturated node, or from a long upload ahead of it. The peer's kernel acknowledges
packets in both of those cases, so the pool polls `TCP_INFO` for unanswered retransmissions. It waits for three polls,
which is longer than a failover, so that a dead node does not send every worker to a relay. It closes the direct
connection only when the relayed one has authenticated and the direct one is still silent.

On 49 machines (32 stores, 16 workers), one store node was cut off from the client and five workers during 24 edits of
200 tasks. One edit had an overhead of 1.98 s, and the eleven after it 0.21 to 0.28 s, as before the fault. One run.

The first version had a timer for each connection. An idle worker with 64 connections then used 1.4% of a core. A pool
now has one timer.
