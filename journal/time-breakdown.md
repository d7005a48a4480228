# Where the time goes

**The question for many machines.** On 32 cores with a local disk, an edit is mostly the client's fixed cost. Is that still so with 400
workers, 16 store nodes and the inputs on a shared file system, where each `stat` is a round trip and some machine is always late?
One machine cannot say: 400 workers would share its cores, and its file system has no latency.
