# 1421. A card that another program keeps full refused every new read

**The reads are fixed, for as long as a reserve lasts. The outbox is open.** **Found** by a model reading the journal of [536](536-full-card-starves-the-log.md) and [111](111-outbox-and-full-card.md) (R3.9).

**Showed** on real nodes. With a program that took all free room once a second, 26 of 40 reads of new items were refused, and all 40 with a quicker one. Two or three of three queued writes stayed in the outbox.

**Cause.** A version is served only once the log has it. Room was freed for that once, and the other program took it.

**Fix.** While the card has 4 MB free, the log has 128 to 256 KB allocated beyond its end. All 40 reads are then served in both cases.

**Cost.** That room, and one `fstat` for each append.

**Left.** Once the log has grown that far, reads are refused as before. Any reserve ends on a card that never has room, and to serve without the log could go backwards after a crash.
A queued write needs new blocks for its body. Copies are evicted for it, but the other program can take that room first. It stays in the outbox, and status says why. Saving it within its outbox file would take a new layout of both, and was not tried.

**Tests.** `TestALogGoesOnGrowingOnACardThatAnotherProgramHasFilled` in `internal/fieldtest` failed before. `TestAQueuedWriteIsSavedOnACardThatIsKeptFull` is marked.
