# Design review

The packages were written in parallel, so the main risks were logic written twice and copies that had drifted apart.
A model that wrote none of the code read all of `src/recell`, and ran import-linter, vulture, ruff's unused-argument
rules and a clone detector.

## What the tools found

- The layer contract holds, lazy imports included. `cluster/process_store.py` is the deliberate inversion: a higher
  layer installs a factory there.
- The clone detector reported 30 pairs. One was a real copy (`sync_directory`); the rest were imports, field lists and
  signatures. Reading found the other copies below, because their names and shapes differed.
- Nearly all of vulture's reports are registered reducers, click commands and protocol methods. It found four dead
  members. It missed two serializer findings that were written and never read.
- The unused parameters belong to callback signatures and to the interfaces of `distributed` and `concurrent.futures`.

## Copies that were merged

| Logic | Now in |
| --- | --- |
| Batches by size or length | `formats/batches.py` |
| Loading typed records | `formats/records.py`, `ContentClient.load_records` |
| An Effects record with its links; version observations | `formats/trace.py` |
| Temporary file, rename and fsync | `storage/durability.py` |
| Keeping background tasks alive | `rpc/background.py` |
| Listing selectors; the location's digest | `tracing/paths.py`, `tracing/identity.py` |

A `utilities` package below `formats` was the alternative. It would have no single job, so each function went to the
lowest package that has a user for it. The worker's store skipped its base class's constructor to avoid the I/O thread;
`EventLoopStore` is now that base without the thread.

## Bugs

| Bug | Cause |
| --- | --- |
| A bundle held a preview of a token that the notebook no longer had | The CELL_READS entry keeps the dependencies of a source's first execution. Export now substitutes the exported cell's own. Dropping previews from the index would also work, but loses `threshold: 30 -> 32` for a user without an earlier checkpoint. |
| Editing a pandas `Index` accessor left a task's identity unchanged | Cells and tasks each had a list of accessor owners, and the lists differed |
| `~` in `--cluster` and `RECELL_CLUSTER` failed only in commands; backups ignored `~` in `RECELL_HOME` | Each path was resolved in two places |

## Left as it is

- `tracing/effects.py` and `bundle/extraction.py` replace files themselves: their temporary names must be hidden from
  observed listings, and tracing is below storage.
- The tracer's channel and the task process's channel both frame messages by length. They raise different errors, and
  both are on hot paths.
- Dask's local fallback recognizes an unserializable result by the start of the error message.
- `formats.pack.read_pack` is called only by tests. It is the sequential reader of the documented format.
- `cluster/` has about 25 modules at its top level. The catalog's and the coordinator's could be subpackages, but error
  classes cross the wire by module path.
- Replacing a pin does not check its owner, although removing one does.
