# Progress lines that stay true

## Problem

Using the kernel in a browser showed five false or missing statements. A bar said "24 running" for good after a page reload or a
restart. Three slots showed "30 running". A successful rerun after an interrupt said "runs every time". A failed task whose result nobody
read showed no exception. With the cluster down, a cell was silent for the 120 s of retries.

The alternatives below were rejected by reasoning, and were not built.

## A bar that the kernel can no longer update

A display id is transient, so a reloaded page has the saved output and no way to receive updates for it. A killed kernel sends nothing.

| Option | Result |
| --- | --- |
| A last update at shutdown | Misses reloads, SIGKILL and a lost network. |
| A widget or a JupyterLab extension | Must be installed in the server's environment, which under JupyterHub is not the user's. |
| A timestamp alone | True everywhere, but it still looks live. Kept as the fallback. |
| A CSS animation that replaces the bar after 3 s, and that each update restarts | Chosen. |

Checked in Chromium: a bar that is updated is still visible after 5 s; after a reload or a restart it becomes "No update since ...".
In an untrusted notebook the sanitizer removes the animation, and the bar stays with its timestamp. The replacement is worded so that
it is also true when a cell holds the GIL and so delays the updates.

## Running tasks

Queues count claims. A lease has many tasks and runs them serially, and a worker prefetches the next lease. An exact count would need
a message per started task, on the path that leases exist to shorten. The count is instead limited by the cluster's slots, which
queues add to the updates that they already send. Without the limit, the browser test stays at "6 running" on three slots.
Two cells that share the slots with short tasks can each still show all of them. The dashboard sees every group, so its sum is bounded.

## Running cells

Reuse is decided in the client, so no queue knows of it. Putting the running cell in the catalog would add a coordinator write to every
cell, and leave records of killed clients. Instead a timer on the I/O thread sends the running cells to one store node each second,
and that node drops them when the connection closes. Starting or finishing a cell sends nothing.

Kernel CPU time for a one-line edit, as the mean of 150 cells, alternating, at a load of 46 to 51 on 32 cores: 25.7, 26.0 and 24.8 ms
before; 25.0, 26.3 and 26.7 ms after. The new modules add about 2.5 ms of imports to `recell run`, and about 7 ms to a kernel's start.

## Outages

The routing table's long poll already probes the cluster every second, so no new request was needed. Failures of that poll, or of any
retried request, count as an outage after 3 s. With every node killed, the message appeared in JupyterLab after 3.5 s (one run).
Killing one of three store nodes showed none.

## A wrong guess

Scripts already reported the failures that no code had read, so reusing that flag looked sufficient. It worked in `recell run` and
failed in the browser test: the kernel serializes the cell's variables before it shows the line, and serializing a failed Ref
created the exception, which marked the failure as read. Serialization no longer does.
