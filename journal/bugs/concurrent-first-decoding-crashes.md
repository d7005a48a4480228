# A store node crashed at `import --attach`

**Found by** one failure of an attach test with the oldest supported libraries. It passed three reruns.

**Symptom.** The import waited 120 s and failed. One of two store nodes had died without a log line. On a loaded machine, 42 of 48 attaches
to new clusters succeeded, one failed, and five were still waiting when the experiment ended.

**Cause.** The kernel's log showed a null dereference in msgspec, on a thread. Attaching sends two access checks to one node, so two threads
decode a manifest for the first time together. A script in which three threads decode 400 new types crashed msgspec 0.20.0, 0.21.0, 0.21.1
and 0.22.0, once each, and passed with 0.23.0.

**Wrong guess.** The other node logged that its partner was down, so the new rule for admitting nodes was suspected first.

**Options.** Decoding each type once at import would cover only the types that someone remembers, and recell decodes on threads in many places.
recell now requires msgspec 0.23. With it, 48 of 48 attaches succeeded.

**Test.** `tests/formats/test_concurrent_decoding.py`.
