# 1335. A pin abroad held up reads of a large edit

**Fixed.** **Found** by a model testing the fix of bug 1288 from outside, which had caused it. A device of another crew had a map pinned, which was then replaced by one of 6 MB. Beside the owner and its backup, every range, `HEAD` and preview was told `channel-busy`.

**Cause.** The old pin stayed until all chunks of its successor had come. No version is served while an older one is pinned, since a crash could bring that back.

**Fix.** Once the part that a read asks for is here, the pin goes, as any other does at the sight of its successor (`Holder.MakeWayForRead`).

**Cost.** After such a read the other crew has no pin until the owner places the edit there, as before 1288.

**Test.** `TestAPinAbroadHoldsUpNoReadOfALargeEdit` failed before.
