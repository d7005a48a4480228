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
