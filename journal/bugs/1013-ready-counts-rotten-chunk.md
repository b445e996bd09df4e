# 1013. `ready` counted a large backup that could not be read

**Fixed.** **Found** by a model testing large bodies from outside: four bytes of a map went bad while its holder was off, and `ready` then said "Ready".

**Cause.** Only the chunks of copies were read back after a start, not those of backups or own items.

**Fix.** `ready` and a member's answer count a large version once it is [verified](1010-edit-saved-on-rotten-chunk.md). The reading no longer holds the node's lock.

**Cost.** After a start a large item counts only once the card has given all of it.

**Test.** `TestACrewIsNotReadyWithARottenChunk` failed before.
