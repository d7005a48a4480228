# The recorded version of a URL was not that of the real request

**Found by** the independent test of the contracts with other systems.

**Trigger.** A token in `client_kwargs`; a server that answers HEAD with 404; a redirect to another file with an equal ETag; a glob over several index
pages.

**Effect.** Changes on the server reran nothing.

**Cause.** One anonymous HEAD of the call's first URL gave the version, and nothing compared it with the responses.

**Fix.** Each URL that fsspec requests is an input. A request with further headers or parameters, or whose response disagrees with the version, is
volatile. The check confirms absence with GET, and the version includes the target of a redirect.

**Test.** `tests/tracing/test_network_inputs.py`.

**Cost.** Saved work that read a redirected URL runs once more. An absent URL takes two requests to check.
