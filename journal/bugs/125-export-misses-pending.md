# 125. A crashed backup's export lacks a confirmed write

**Found.** A model testing the operator's tools from outside, on real processes.

**Showed.** The file had the text from before the write, which was whole in the folder.

**Cause.** A backup confirms a write before its file is renamed from pending. A start pins it at the first step, which a stopped device never takes.

**Fix.** A stopped export pins those first. It works on a draft of the folder in memory, so it also no longer raises the format of a copy that was kept for going back.

**Test.** `TestInspectingFindsAWriteThatWasConfirmedJustBeforeACrash` and `TestInspectingLeavesAnOldFolderAsItWas` in `internal/node`. Both failed before the fix, and the script now holds.
