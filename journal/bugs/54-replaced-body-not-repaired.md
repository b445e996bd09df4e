# 54. A replaced body gets no new holder

**Found** by a model reading the journal and the history.

**Showed** in a test: after its backup was wiped, what an undated write had replaced stayed on one disk.

**Cause.** Replaced bodies had no partner, so nobody noticed the loss of one.

**Fix.** A replaced body keeps its partner. If that is lost during the body's day, it goes to the other holder of the version above it, which is where an owner looks for it.
The receiver takes it only if its own commit asks for it to be kept, and within the room that a new write would get. Other repairs go first.

**Tried.** Giving it the room of any repair. On 4 of 3,000 seeds of the search, such bodies then filled a device, which could no longer read.

**Limit.** A former backup that holds nothing else of the item sends nothing, and a body that the card damages is not noticed by its partner.

**Cost.** Air after a lost disk, for what undated writes of the last day have replaced. The new holder keeps it for a day of its own.

**Test.** `TestAReplacedBodyGetsANewHolderAfterEachLostDisk` and `TestAnEditUnderARepeatOutlastsTheDisksOfBothItsHolders` in `internal/custody` failed before the fix.
