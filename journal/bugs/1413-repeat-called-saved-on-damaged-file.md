# 1413. A repeat is told "saved" though its owner's file is damaged

**Found** by `lab search --order`, as `acknowledged-early` on seed 65018015 at f04b7324.

**Showed** when an owner lost power just after pinning a queued write, and the file was damaged after its start. The outbox was told "saved", and let go of the owner's only sound body.

**Cause.** A repeat was answered from its receipt alone, though that may be the first answer that its client gets.

**Fix.** While the write is still its item's version, the owner reads the file first. If that is lost, the repeat waits until it is back, and is unconfirmed meanwhile. The seed passes with this change at f04b7324.

**Left.** A queued one stops waiting once it holds up a new write of its item, which replaces it.

**Cost.** One read for such a repeat.

**Test.** `TestARepeatIsNotCalledSavedWhileItsOwnersFileIsDamaged` in `internal/custody`.
