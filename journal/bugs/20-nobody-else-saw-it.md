# 20. "Nobody else saw it" is said of a discarded write that others read

**Found** by a model that checked the release from outside.

**Showed.** In Chromium, with the link cut half a second after saving a photo.

**Cause.** It went by the last try's outcome, which is empty during the first try and after a restart.

**Fix.** A discard ends the try, and then asks custody for the key's receipt.

**Tried.** Renaming the file before each try would count every write as sent. See [outbox](../outbox.md).

**Cost.** None was measured.

**Test.** `TestADiscardedWriteThatMayHaveLeftIsSaidToAndCanBeCorrected`.
