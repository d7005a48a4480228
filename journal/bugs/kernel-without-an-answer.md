# A new kernel never answered its first cell

**Found by** two failures in one run of CI. They looked alike and had different causes. The launcher was the first suspect, and caused neither.

## A request was left in the shell socket

**Symptom.** With the oldest libraries, a kernel answered `kernel_info_request` and then published nothing for its first cell. Its log was empty.

**Cause.** ipykernel 7.0 to 7.3 read the shell socket through a `ZMQStream`, but send replies on the socket itself. A send consumes the socket's edge-triggered
notification, so a request that arrived just before it stays unread until another arrives. A slow start makes that likely, because the client repeats
`kernel_info_request`, and sends its first cell while the surplus replies go out.

| Pairs of requests, 0 to 4 ms apart | Unanswered |
| --- | --- |
| ipykernel 7.0.0, without the launcher | 5 of 39 |
| ipykernel 7.0.0, with it | 5 of 108 |
| ipykernel 7.4.0, with it | 0 of 5,000 |

**Fix.** recell requires ipykernel 7.4, which sends through the stream. Replacing a private method of the older releases would have kept code that no current installation runs.

**Test.** `test_request_that_arrives_while_a_reply_is_being_sent_is_executed` delays each reply's send. It hangs on 7.0.0.
With 7.4.0, 12 clients on four shared cores started 1,635 kernels, and each answered its first cell.

## Another process took the IOPub port

**Symptom.** JupyterLab never ran the first cell. The server's log had "Address already in use", an automatic restart, and then `Nudge: attempt` without end.

**Cause.** jupyter_client chooses ephemeral ports and releases them, so any process may bind one before the kernel. The server then keeps the state `starting`,
and opens no WebSocket. A ZeroMQ `PULL` socket, such as every kernel binds, on the IOPub port for 2.5 s reproduced that: the second kernel process had all its ports, and the state
was `starting` even after a restart. The server's activity socket evidently does not reconnect after a handshake with the wrong peer. Which process held the port in CI is unknown.
Plain ipykernel did not recover from the same collision either. My first guess, that the restart had moved to other ports, was wrong: the log says "new random ports", but they stay.

**Fix.** A kernel cannot repair the server's socket, so docs/jupyter.md describes the case. The tests still use TCP, but on reserved ports
below the ephemeral range (`tests/support/jupyter_config`).
