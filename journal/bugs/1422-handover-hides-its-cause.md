# 1422. A handover that could not end did not say why

**Fixed.** **Found** by a model reading the journal of [201](201-handover-skips-unread.md) (R3.11).

**Showed** on real nodes with a bad sector. The handover of an own item or a backup ends by itself if its other holder is in reach. With no other holder, it exited 3 and named the item, but no cause.

**Cause.** The refusal is right: a loose contact looks like a bad sector, and may hide the last copy. Nor may a copy in doubt be sent. But the report counted neither.

**Fix.** It has `unreadable` and `doubted`, and the command says what to do.

**Cost.** None is known.

**Test.** `TestAHandoverSaysThatABodyCannotBeRead` and `TestAHandoverInDoubtSaysSoAndEndsWithTheNews`.
