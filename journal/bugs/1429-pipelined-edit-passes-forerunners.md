# 1429. A pipelined edit is signed before those ahead of it on its connection

**Found** by `lab search --order`, as `signed-out-of-order` on seed 66003922 at f04b7324.

**Showed** when two connections' writes had waited out one pause, and one of them was repeated. The other connection's last edit was saved first, and its forerunners went over it.

**Cause.** The repeat's date proved its write later than the other connection's, though it stood ahead of those in the queue. The last of those was read afterwards, and went ahead of it alone.

**Fix.** A write that goes ahead of others takes along all that are proven earlier than itself. The first form took a deletion past a signed one too, which made a needless conflict on seed 68003322.

**Cost.** None.

**Test.** `TestARepeatOnAnotherConnectionLetsNoPipelinedEditPassItsForerunner` and `TestAQueuedEditTakesNoDeletionAlongPastASignedOne` in `internal/custody`.
