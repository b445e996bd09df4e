# 1621. Edits get dearer

**Fixed.** **Found** with a real process that edits 400 notes 18,000 times: its last edits took over three times the processor time of its first.

**Cause.** Each delta made a new zstd encoder, which left 3.3 MB of garbage. A node collects after about that much, and each collection takes longer as the owner remembers more keys.

**Fix.** Edits share their encoders (`pack.AppendEdit`), and the patches are the same. The first thousand edits now take 5.0 ms each and the last 7.1, on a loaded machine.

**Test.** `TestEditsShareEncodersAndGetTheSamePatches`.
