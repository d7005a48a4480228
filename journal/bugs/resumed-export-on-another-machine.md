# A resumed export wrote its packs to another machine

**Found by** the independent test of the cluster under faults.

**How it showed.** An export to a local path was killed, and repeated on another machine. It succeeded and released its pin,
but neither machine had a whole bundle.

**Cause.** A store node writes where it finds the export's marker, and both attempts had the same marker. The client never
checked that the packs had arrived.

**Fix.** Each attempt adds a random suffix to the marker. The client compares every file's size with the manifest before it
writes that.

**Test.** `test_store_node_refuses_the_marker_of_an_earlier_attempt`.

**Cost.** No further request: the files were already listed.
