# An omitted output stayed assumed after its writer was edited

**Found by** the review of the known issues.

**Symptom.** A partner's threshold made a cell write nothing to `../events`. The cell that lists that directory still showed the author's file.

**Cause.** An output outside the roots was assumed like an input, whichever cells had run.

**Fix.** The bundle names the cell that wrote it. Without that cell before it, a reader is not restored (`notebook/omitted_outputs.py`).
It executes, and fails if the file is absent.

**Test.** `test_omitted_output_is_not_assumed_after_an_edit_stops_writing_it`.

**Cost.** An optional field. The reader fails even where the author's run would have deleted the file (`test_outputs_follow_the_partners_edits`).

**Later.** [The rule for incomplete inputs](../incomplete-inputs.md) extended this to tasks.
