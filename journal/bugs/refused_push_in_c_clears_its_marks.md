# A refused push in the C API cleared the step's marks

- **Found by:** an independent reading of the C API.
- **How it showed:** After a refusal, the corrected push was saved without its factors, and with a weight.
- **Cause:** The call took the marks off the step before it checked anything.
- **Fix:** They stay. Python, whose every push names its own, calls the new `paceline_step_clear_marks` after a refusal.
- **Test:** `CApiTest.AStepsMarksOutlastARefusedPush`.
