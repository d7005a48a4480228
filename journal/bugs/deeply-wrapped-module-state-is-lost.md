# State of a local module below five definitions was neither tracked nor restored

**Found by** the independent stress test.

**Trigger.** A cell changes the closure of the innermost of five decorators, or an attribute of a deeply nested class,
and is restored.

**Effect.** The next cell saw the module's initial state.

**Cause.** The search for a module's data stopped at a depth of four. It also skipped the wrappers that another local
module's decorators made, and the search for `functools` caches had the same bound.

**Fix.** One search in `notebook/variables/external_variables.py` visits each definition once, at any depth, with those
wrappers.

**Test.** `tests/reruns/cases/nested_module_state.toml`.

**Cost.** The search has no depth limit, so more of a module's state is hashed and saved; not measured.
