# 1416. Eight large writes with no taker block every other, and the outbox

**Found** by a model testing large bodies from outside, 2 times in 2. b5f928ba has it too.

**Showed** when a van drove off during eight photos that were too large for the only other neighbour. A photo that fitted then got `channel-busy` on idle air. A queued one held up a note of 18 bytes.

**Cause.** Large writes have eight places, and those that only wait for a taker were counted. The outbox took `channel-busy` for something that holds up every write.

**Fix.** One function says whether a write takes air, for both limits. A large queued write that is refused for air lets the others go first.

**Cost.** When a taker comes, more than eight may share the air.

**Test.** `TestPhotosWhoseTakerHasLeftHoldUpNoOther` in `internal/lab/stories`.
