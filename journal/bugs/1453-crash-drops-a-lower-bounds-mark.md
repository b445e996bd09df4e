# 1453. A crash takes the mark off a lower bound, and a wrong clock then bends everybody's age

**Fixed.** **Found** by `lab search --order`, as `wrong-age` on seed 67003681 at 936cc0c1.

**Showed** when a write from a pause had a lower bound for its age. A device crashed 0.3 s after it got a copy, and started with its clock four days ahead. All devices then gave that age, marked as a guess.

**Cause.** The body's file had its age, but only the log had the mark. Without it the age passed for a wall clock's, which beats any lower bound.

**Fix** (`store/files.go`). The mark is in the file's name, as a leading zero of its time, so no crash can part the two. That replaces an early sync of the log, and the note that a holder kept for each such body. Notes in earlier folders are still read. Earlier builds read the same number, so the folder's format stays.

| Option | Verdict |
| --- | --- |
| Write the log at once after such a version | The first fix, now deleted. A crash during that very write left the file alone as before |
| Distrust every file that is ahead of a sound log | On paper. After any power cut of a whole crew, sound ages of the last seconds would be marked, and only a slow sampling corrects one guess by another |
| Write the log before the file | On paper. The log must never name a file that a crash can undo, so it would take a second sync |
| A plus sign as the mark | A time before 1970 already has a sign |

**A lost or damaged log** did the same. An age that then comes from a file alone is taken for a lower bound on a wall clock, which beats no other kind. That stays, since only the log knows of later starts that no clock could date.

**Cost.** One byte in the names of such files. After a lost log, ages are marked as lower bounds until a neighbour knows better.

**Tests.** `TestACrashBeforeTheLogHasACopyBendsNoOthersLowerBound` in `internal/lab/stories` has lost its mark. It has gained a pending body, and both cases failed before. `TestACopyThatIsAheadOfTheLogKnowsWhetherItsAgeIsALowerBound` has a copy, in the store alone. `TestACrashJustAfterACopyCameBendsNoOthersLowerBound` and `TestALostLogBendsNoOthersLowerBound` are those of the earlier fixes.
