# 406. Cut-off requests of saved writes take the places of refused ones

**Found** by a model testing the fix of [bug 381](381-lost-disk-forgets-refused-write.md) on real processes.

**Showed** when 16 undated edits were each saved after a request that had broken off. After a lost disk, the repeat of the item's only refused write went on top.

**Cause.** The note of such a request's head stayed after the save, and so counted among the 15 unsaved writes that a version names.

**Fix.** That note goes when its key is saved.

**Cost.** None was measured.

**Test.** `TestTheHeadsOfSavedWritesCrowdOutNoRefusedOne` in `internal/custody` failed before the fix. The cases hold on real processes.
