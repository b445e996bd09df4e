# 552. A repeat that only names its base is called "not saved", though a lost disk saved it

**Found** by playing the stories of order with a fourth kind of client, which sends `Cairn-Sent-Over` and no date. It was never released.

**Showed** in three stories, as `not saved` with `catching-up`: the owner was wiped, and had saved an edit by a slow clock, below the repeat's base.

**Cause.** An undated write was taken to have a condition, which would have failed had it been saved. A base is no condition.

**Fix.** It is unconfirmed unless the item's highest version is that base.

**Test.** The `naming` client of `TestADatedRepeatOverwritesNothing` and two more stories failed before.
