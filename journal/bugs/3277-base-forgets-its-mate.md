# 3277: a base that had restarted ignored its mate's revocation

**Fixed. Found** by a model that tested the fix of [3340](3340-lost-mate-is-not-replaced.md) from outside. Two losses 90 s apart took 30 of 30 notes.

**Cause.** The last mate was only in memory, and each start began the 30 minutes anew.

**Fix.** A note has its name, its key, and for how many minutes of this base's running it has been away.

**Cost.** A note of about 45 bytes, written once a minute for the first half hour of an absence.

**Test.** `TestWhatIsNotRetiredIsRepairedWhenTheMateIsLost`, which now restarts the base.

**The tester's script** destroys the crew once 10 notes rest, and then counts all 30. In two runs it lost the 3 and the 6 that did not rest yet, whose holders had all died at once. A base adopts such copies only within 5 minutes. A copy of the script that waits until all 30 rest holds.
