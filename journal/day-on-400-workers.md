# The group's day on 400 workers, before and after

**The first question for many machines.** Where do the day, the burst and the first runs spend their time at 1b339b03, and do healthy nodes stay up under that load
now that an absent node's grace period is 5 s? The latest table predates the cheaper commits and the fixes of lost data. On 32 cores the workers and clients wait for each other's
processors, a message costs a fraction of one between machines, and the file system has no latency.

**The second question.** What do the changes that followed gain when both commits alternate on the same machines, also with `gc` and a fault? Do the promises hold there under the
day's traffic and real power loss, and is data reclaimed after failovers?
