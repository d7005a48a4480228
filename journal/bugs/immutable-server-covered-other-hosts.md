# An immutable server covered other host names at its address (fixed in part)

**Found by** the independent test of the contracts with other systems.

**Trigger.** `RECELL_IMMUTABLE_URLS` names a whole server, and `curl` reads another virtual host at the same address and port.

**Effect.** The changing file was never read again.

**Cause.** A connection shows only the address and the port.

**Fix.** The exemption ends if a program's arguments, or a dataset that xarray opens, name a URL that is not declared. A URL that compiled code takes
from elsewhere is still missed: the host name appears only in the bytes that it writes, and writes are not intercepted.

**Test.** `test_program_that_names_another_host_at_an_immutable_address_is_volatile` in `tests/tracing/test_network_inputs.py`.

**Cost.** Work that names an undeclared URL loses the exemption, and runs every time.

The rest is [a limit](../limits-of-observation.md).
