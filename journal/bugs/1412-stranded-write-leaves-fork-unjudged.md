# 1412. A write that finds no room leaves an earlier one on top for good

**Found** by `lab search --chain`, as `latest-not-on-top` on seed 54407741 at f04b7324.

**Showed** when an owner with an old disk and a slow clock saved one write and signed a second. A forgotten version with a higher number then turned up. Readers got that one, flagged, to the end.

**Cause.** The second write had to be signed anew, and no neighbour had room for it. An owner judges no fork while a write of the item is under way, and such a write is never given up.

**Fix.** An overtaken write that has been refused, and has no taker, no longer holds that up. The saved write is signed again ahead of it. The seed passes with this change at f04b7324.

**Cost.** One more signing.

**Test.** `TestAnOvertakenWriteWithoutRoomLeavesNoEarlierOneOnTop` in `internal/custody`.
