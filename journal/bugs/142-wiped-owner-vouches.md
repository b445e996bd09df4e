# 142. A wiped owner vouches for stale copies

**Found** by a model testing real processes from outside.

**Showed** as "checked 1 s ago" on text that had been superseded, beside an owner that had just copied its catalog from the reader.

**Cause.** Being level with an owner counted as having all of its news, whatever its disk had lost.

**Fix.** Beacons say how old the sender's disk is, and that travels with word of it. An owner vouches only for versions that are younger than its disk, and than any
loss that is known of. The same goes for its own reads, and for the items that doubt spares.

**Cost.** No owner can know that it has all its items back. So after a wipe, or on a spare, the earlier items give their age as the time of the last check until they are edited.
A beacon grows by about 3 bytes, and each word of a device in it by as much.

**Left.** A disk that was put back cannot tell. It vouches until somebody who knew its count of starts says so.

**Test.** `TestAnOwnerVouchesOnlyForWhatItsDiskHasSaved` in the stories, which failed before.
