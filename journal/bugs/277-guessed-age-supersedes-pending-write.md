# 277. A holder's set-back clock has the latest write called superseded

**Found** by a model reading the code.

**Showed** in a test. A wiped owner with a slow clock had signed an edit when its old backup started, with a clock that had been set back. The edit was answered `superseded`.

**Cause.** The old version's age was only a lower bound, so it seemed written since the owner's start, as only a twin's can be.

**Fix.** Where another disk's version with a guessed age overtakes a signed write, the answer is `order-unknown`. So the client reads the item and writes anew.

**Tried.** Signing the write anew above that version. That passed a twin's later write once the device that told of it had restarted.

**Test.** `TestAHoldersSetBackClockDoesNotSupersedeAPendingWrite` in `internal/custody` failed before the fix.
