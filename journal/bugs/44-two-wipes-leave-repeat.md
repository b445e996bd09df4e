# 44. Two wipes of an owner leave a repeat above a saved edit

**Found** by a model reading the journal and the history.

**Showed** in a simulated trial.

**Cause.** The owner signed with a list that it knew to be incomplete.

**Fix.** An owner that knows that an item's list lacks writes signs no undated write of it without `If-Match`. The write waits for the list, and its answer says how to send a new one.

**Cost.** After a wipe, bare keys do not work for an item until a holder of its list is met, for a day at most.

**Test.** `TestARepeatPassesNoEditHoweverOftenItsOwnerIsWiped` in `internal/custody`, which fails with the fix taken out.
