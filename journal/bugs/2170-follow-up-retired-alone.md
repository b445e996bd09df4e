# 2170: an order retired a follow-up, and its item showed an earlier state

**Found** by an outside check on real processes, in the first build with `cairn retire`.

`--owner bo` retired bo's "open" on a worksite, and the board showed it as complete with no mark. A note lost the follow-up that contradicted it. In the other direction, a worksite left the board although it had just been marked. In TAK, a deleted marker came back, since one owner's event replaces another's. Urgent notes were retired too.

**Fix.** No record, follow-up or TAK event is ever covered, and a draft spares urgent items. Retiring an item with its follow-ups as a lot was weighed. But an owner can edit the item with no base in reach, and would then show it without them.
`TestHandheldsDropWhatIsRetiredAndABaseStillServesIt` has one of each.
