# 1302. `mark` on a reused ID moved the earlier victim to the new one's place

**Found** by a model testing the clients and TAK from outside, on real processes, beside the fix of [1255](1255-mark-erases-earlier-victim.md).

**Showed** when a user who had read only the earlier record marked it: that victim moved 17 km. The mark also overwrote its device's follow-up of the same label on the new victim.

**Cause.** It took `about=` from what the user had read, but its place, label and `saw=` from the record that stands.

**Fix.** The board gives each record's `after`. A mark about a version up to that takes all from the earlier record's follow-ups, gives no place, and says which record it is for.

**Not chosen.** Marking the new one, which would call a victim evacuated whom the user has never heard of.

**Cost.** Two more requests for each mark. A node of b5f928ba gives no `after`, so the fix needs the node upgraded too.

**Test.** `board_reused_unread.txtar` in `cmd/cairn`.
