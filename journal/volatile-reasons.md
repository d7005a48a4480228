# Typed reasons for volatility

## The problem

A volatile cell stored English sentences, and several modules tested their wording. Export recognized a cell with a secret by the suffix
"and may be a secret", so rewording that message would have changed how stored cells are exported. Two tests also matched by accident:
"modified the blocks of a persisted Dask array in place" counted as the update of a file, for going back and for export.

## Options

| Option | Verdict |
| --- | --- |
| A kind for each message | Not built. Most messages are only displayed, and each new one would edit a central table far from its cause. |
| **A kind only where code must recognize the reason** | Chosen. The other reasons have the kind `OTHER`, and their text as the subject. |
| A new field beside the old one | Rejected. Release 0.3.0 would ignore it, and take a volatile cell of a bundle for a reusable one. |
| **The same field, with either type** | Chosen. 0.3.0 refuses such a record, and `CellRecord` converts a sentence when it is decoded. |

The patterns for old sentences are a second table, on purpose: the displayed texts may change, and the stored ones cannot. They classify an old
sentence as before, accidents included. A record without reasons is encoded as before, so no fingerprint changed. Task outcomes carry
reasons too, which raised the wire protocol to version 4.

Nothing was timed. The type checker found every list that needed the new type.
