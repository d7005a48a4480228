# Work that read its own output through a link was reused after the link changed

**Found by** the independent test of notebooks.

**How it showed.** A cell or task wrote `run1/summary.txt` and read `reference/summary.txt`, while `reference` pointed to `run1`. After
`ln -sfn run2 reference` it was reused, and printed the content of `run1`.

**Cause.** Outputs are compared by physical path, so the read was no input. Nothing recorded the link that made the two paths one file.

**Fix.** When two accesses meet through a link, the links in both are inputs. The reverse, two paths that meet only after a link has
changed, is checked before each reuse ([the rule](../links-to-outputs.md)).

**Tests.** `tests/outputs/test_linked_outputs.py`, and for the reverse `tests/outputs/regressions/input_link_now_leads_to_own_output.py`.
