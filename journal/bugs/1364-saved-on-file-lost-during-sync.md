# 1364. A write is called saved though its owner's file went during the last sync

**Fixed.** **Found** by `lab search --order`, as `acknowledged-early` on seed 52217558.

**Showed.** The owner's file was lost 40 ms before its sync ended. The write was called saved with only the backup's disk, and the owner fetched it back 80 ms later.

**Cause.** A backup reads a write again after its sync. The owner did not.

**Fix.** It does, and pins a damaged one anew before it answers. An earlier attempt had waited for the sync of the fetched body, which came too late: the damage was found only after the answer.

**Cost.** One more read of each write on its owner.

**Test.** `TestAWriteIsNotSavedOnAFileThatWentDuringItsLastSync` in the stories.
