# 3062. A deleted victim's marker jumped back to a position that had been corrected

**Fixed.** **Found** by a model testing the page by hand. Record a victim, have a mate mark it, correct its position, and delete it.

**Cause.** A record that others' statuses keep on the board took the place of a follow-up, which is where the record was when that was written.

**Fix.** A record's deletion carries its last place, for which a commit always had room. The board, the feed, the map and selections by area use that.

Having the owner write one more follow-up with the place was rejected on paper. It cannot know of a status beyond a split, so every deletion would take two items.

**Cost.** 8 bytes, and the place of a deleted record stays in the catalog. A deletion by 68afbae6 has none. Once a new record takes the ID, the deletion is gone, and the old row has its follow-up's place again, which is [bug 3304](3304-old-row-loses-its-place.md).

**Tests.** `TestADeletedRecordKeepsItsLastPlace` in `client`, and `TestADeletedVictimsMarkerStaysWhereItWasLastPut` in Chromium.
