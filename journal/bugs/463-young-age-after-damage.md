# 463. An age is some seconds too young

**Found** by the search, on seeds 41000577, 43006881 and 44010100 of 56,000.

**Showed** as ages that were 27 s, 3 s and 5 s short. The first two followed old disks and changed clocks. In the third, the owner restarted on a damaged log.

**Cause.** In the first, an age was corrected twice, and then counted as measured. Ages with one guess are taken to be wrong by one amount. But a device that had corrected its own kept their guess while it waited for word of the oldest,
and passed one to a neighbour that had uncorrected ages under that guess.

In the other two, the answer marked the age as a lower bound, as the promise allows. The lab's records lack that mark, so the checker cannot see it.
In the third, the damage took the checkpoints of a clock that had been set back and put right, so the body's time lay ahead of the device's. A neighbour corrected it within 4 s. The second's lower bound was not traced further.

**Fix.** A correction lowers the guess by its amount, and by half at most. That mends the first seed on the build that showed it; later builds draw it otherwise. A guess of 1 ms cannot be lowered, so the fault remains there.

The other two answers were right. In the third, only the log had tied the body's time to any clock, and its part was gone, so no device but a neighbour could know the age. The promise has such an age marked as a lower bound, and it was.
The fault was the checker's. The simulator now gives it the mark, and it excuses a short age only if that is marked, and its device has since started on a damaged disk, and has not had a minute beside the true age.

The second seed no longer shows its case, but seed 61007712 at 0f23f51 had one like it. A clock that had been set back jumped ahead while its device was off, so no clock could tell how much of the jump was time. The age was 4 s short, as long as the device had been off, and was marked.
The checker allowed a clock that jumps ahead only to make ages too long. A marked age may now also leave out the time off at such a start.

20,000 new seeds had one more short age, which was a fault: [bug 603](603-queued-write-dated-ahead.md).

**Test.** `TestACorrectedAgeIsNotCorrectedAgainByANeighbour` in `internal/news` failed before. The table of ages in `internal/lab/check` has a case for each excuse and six beside them. The third seed passes at 92606ff with that change alone.
