# 1213. A write whose first try has lasted over 20 s is never repeated

**Found** by a model testing the clients from outside.

**Showed** when a node was killed 25 s into a `put` of 8 MB. The command exited 4 at once.

**Cause.** The Go client counted its time for settling from before the first try.

**Fix.** It counts from that try's end.

**Cost.** A write that stays unconfirmed returns later by the length of its first try, as a rule 5 s.

**Test.** `TestAWriteIsRepeatedHoweverLongItsFirstTryHasTaken` in `client`.
