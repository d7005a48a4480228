# One gate for what leaves the site

An independent test found 15 ways in which a bundle held what its author had withheld. Written files, inputs, earlier runs'
outputs, unread chunks and local modules each had their own filter, by name, and some had none.

## Decision

`bundle/gate.py` reads the records once, before any rewriting, and every file passes `admits_file`. A file is withheld by name, and its
content under every other name. Before anything is written, the gate checks the result again: no blob has a withheld digest, and no
record has a word of a withheld path. A failure there refuses the export.

Only the first option below was built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How is a file identified? | By name and by digest | By inode: the exporter's disk may lack the file, and a temporary name no longer exists. |
| Two Zarr stores have equal coordinates, and one is excluded | The other store stays whole if it has any chunk of its own, and the export names the equal chunks. | By digest alone: excluding one store would make it impossible to send the other. |
| A cell's temporary file differs from its excluded result | It is withheld by path and digest. | By digest: an atomic write of a public file in the same cell would be withheld too. |
| The source text behind a saved function is outdated | Keep the statements that are still exported, at their positions. | Remove the text: a task's fingerprint omits its docstring only if the source is there, so the partner would rerun tasks after any edit of a comment. |
| Search every blob for withheld bytes | No | Store nodes copy the data, and a transformed value would pass anyway. An exclusion does not follow a value into other variables. |

## The canary test

`tests/bundle/test_canaries.py` plants a random text by 26 routes and searches the decoded bundle. Two routes failed with the first
version of the gate: a hidden input that its reader rewrote, and the download that numpy saves below a host's name.

## Costs

- A small input that links into a hidden directory is left out with a warning, except under git-annex or DVC and in a Zarr store.
- A file that equals an excluded one by chance is left out with a warning.
- An export loads the observations of every cell twice, before and after rewriting.
