# 1419. Chunks of a deleted body stayed for ten minutes after a crash

**Fixed.** **Found** by a model reading the journal of [593](593-deleted-chunks-without-their-list.md) (R3.7).

**Showed** in the simulator, with the files put back as a crash before their erasure leaves them. The name must be in use again.

**Cause.** A start took a chunk that no list names for part of the current version.

**Fix.** If its name has had a deletion, such a chunk goes 30 s after the start, unless a list names it by then.

**Cost.** A broken-off transfer of such a name begins anew, unless it goes on in those 30 s.

At first an owner kept its own such chunks for the ten minutes, since they may be the only bytes of a queued write that cannot be read just now. Since [1488](1488-stopped-import-erases-queued-photo.md) a start claims those, so that exception is deleted. The rest of R3.7 is [1006](1006-full-card-cannot-evict-bundled-thirds.md) and [1133](1133-excuse-for-bytes-under-a-deletion.md).

**Test.** `TestChunksOfADeletedBodyThatACrashBringsBackGoWithinTheMinute` failed before, for a reader and for the owner.
