# A restored cell wrote or deleted through the new target of a link

**Found by** the independent test of notebooks.

**How it showed.** A cell wrote `current/summary.txt` and then pointed `current` from `run1` to `run2`. Restored, it replaced the user's
file in `run2`. With a deletion in place of the write, it deleted there.

**Cause.** An output was saved under the path that the work used, although the work then changed what that path means.

**Fix.** The outputs of such work are saved under their physical paths, and the links that led there are inputs ([the rule](../links-to-outputs.md)).

**The same mistake elsewhere.**

| Case | Now |
| --- | --- |
| A task wrote through the link, and its cell retargeted it | The cell is volatile. |
| A cell wrote through the link, and its task or another process changed it | The cell is volatile. |
| A later cell retargeted the link, and the run went back, which installs the earlier cells' files again | They are installed where they were at their cell's turn. |
| A link was moved with `os.replace` | Its target is an input. It was none. |
| More than 8 of the work's own links in a chain | The bound is the kernel's 40. |

**Test.** `tests/outputs/test_linked_outputs.py`.
