# 2343. A device dropped the first of the deltas that it had asked for, again and again

**Fixed.** **Found** by [an outside check](../outside-check-of-returns-and-bases.md), in the last audit of a run with random faults. No fault is needed.

**Showed** after four edits of an item of 280 KB within seconds. The base beyond an idle link of 256 kbit/s answered `only-older`, though the van had the version. That broke promise 4, by which a copy stays retired only while the air cannot carry its successor. It showed in 3 of 3 runs of real processes, and in 6 of 8 simulated rounds, where it lasted about 8 minutes. No answer was wrong.

**Cause.** A device keeps its whole version until an edit's chunks have come, so it asked for the deltas of four lists at once. It first put that chain among those that it keeps for passing on, which drops the oldest steps of one that is as large as the version. The sender had not found it so large. What was left no longer began at the held version, so nothing was applied, and the same chain was asked for at every round trip.

**Fix.** If the chain as it is kept does not begin at the held version, the chain as it came is applied. The same rounds then take 6 to 7 s.

**Test.** `TestABaseGetsALargeItemThatIsEditedFasterThanItsChunksCross` failed on six seeds of six.

**Other runs.** The new case never arose in `lab sim small --seed 9401 --seconds 600`, in `laptop` on seeds 1 and 2, or in seeds 1 to 40 of `lab search --wide --sites`. So those are as before. The larger districts were not played to their end.
