# Lost results

## Problem

"A miss means recompute" and "one result per fingerprint" conflict when every copy of a nondeterministic result is
lost. Cell records that used the old value must then miss, or a notebook mixes descendants of two values.

## Options

These were compared by reasoning; only the chosen one was built.

| Option | Cost for an unchanged notebook | Defect |
| --- | --- | --- |
| Look up every task of every restored cell | 83,000 lookups in the example | Pays on every run for an event that almost never happens |
| A reverse index from results to cells | None | One more replicated write per task, always |
| Record the old digest when the new result differs | One lookup | The worker that publishes must write two keys in order, and cannot be skipped by a crash |
| Record the fingerprint when the loss is found | One lookup | Chosen |

The reader that finds the loss appends the fingerprint to one well-known key and then flags the entry. Only a flagged
entry can be replaced, so the record always precedes the change. While that key is empty, checking a cell is one
lookup. Otherwise the cell's task tree is intersected with it, and only those tasks are looked up. `recell invalidate`
uses the same record.

## Lineage

A serialized Ref holds only its content. Adding its producer would make equal values differ, and lose early cutoff
between cells. A live Ref keeps its batch, which keeps its inputs, so it is recomputed directly. For a restored Ref the
notebook engine reruns the producing cell, whose other tasks are hits.
