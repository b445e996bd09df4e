# 1921. Another site's item is served and listed without its follow-ups

**Found** by [an outside check](../outside-check-of-sites.md), on real processes. **Fixed.**

**Showed.** `ada@south` saved "bridge is safe", and `bo@south` the follow-up `out`. After 65 s a device at the north gave the note with no follow-up, and listed it by its owner with none and `behind` false.

**Cause.** A follow-up went only to its writer's site and its item's. An answer covers one item, and a selection by owner has no follow-up of another owner.

**Fix.** Every follow-up is in every site's share, so doubt covers it as it does any news. That costs each site the notices of all follow-ups, which was not measured.
Promising them with the item's answer would be cheaper, but the answer could then be served before their notices had come.

**Test.** `TestAnotherSitesItemIsNotReadWithoutItsFollowUps`.
