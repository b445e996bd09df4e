# 332. A deletion sent during a restart lets an item's queued writes overtake each other

**Found** by a model testing the fixes on real processes.

**Showed** on a lone owner, with a deletion that had `Cairn-After` and was first sent while the node was down. The second of two rival edits won, or the deletion passed its condition. Refused writes stayed in the outbox.

**Cause.** From reading the code: `undoneAmong` returns the named chain although no stamp orders the other waiting writes against the deletion, and `next` takes the first of the rest. It came with the fix of 271.

**Fix.** Not tried.

**Test.** None yet: it was found too late to write one.
