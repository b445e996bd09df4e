# 17. `restore` makes old records look new

**Found** by a model that checked the release from outside.

**Showed.** Unchanged items came back with age 0, calm, and above their follow-ups.

**Cause.** It wrote every item anew.

**Fix.** Unchanged items are left alone. A restored one keeps its age, urgency, place and follow-ups. See [restore](../restore.md).

**Cost.** None was measured.

**Test.** `TestRestoredItemsAreAsTheyWereAndThousandsTakeSeconds`. `restore_makes_old_look_new` failed at 41fce4a, and holds now.
