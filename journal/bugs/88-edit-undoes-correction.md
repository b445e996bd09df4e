# 88. An edit on the page undoes a correction of place, type or urgency

**Found** by a model testing the page in Chromium.

**Showed** with no fault: open Edit, correct the item elsewhere, and save. A conflict showed neither place nor urgency, and saving again removed both.

**Cause.** The form compared only body, caption and urgency, and after a conflict still held the old version's values.

**Fix.** It compares body, type, place, extent and urgency, all from one read, and a conflict shows them. The draft notes what the person has changed, and everything else follows the newer version, also after a reload.

**Cost.** A correction of the place alone now needs a second tap on Save.

**Test.** `TestAConflictShowsAndKeepsAllThatWasCorrectedMeanwhile` and `TestAnEditUndoesNoCorrectionOfTheTypeOrTheText`, in Chromium. They failed before the fix.
