# 301. A wiped owner answers 204 to the deletion of a record that may be saved

**Found** by a model testing the core from outside.

**Showed** on a lone owner with a new disk, which queued a dated repeat and then its deletion. Back with its crew, all read the record.

**Cause.** A deletion that finds no version counts as done, although a write that it dropped may have been saved by the lost disk.

**Fix.** Not tried. It could be signed all the same, or wait for a holder.

**Test.** `TestADeletionOfWhatALostDiskMayHaveSavedDoesNotVanish` is expected to fail.
