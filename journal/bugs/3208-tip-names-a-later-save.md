# 3208. The tip of a write that was then refused named a later save

**Fixed.** **Found** by a model testing writes from outside, on real processes.

**Showed** with three writers and a short split. One looked up the tip while another's write waited. A third write, which had been refused before that, was repeated and saved. The first writer then erased it with no conflict.

**Cause.** The number of a write that is never saved stood for every write with an earlier ticket. But a ticket is drawn when a key is first met, even to refuse it.

**Fix** (`writing/meet.go`, `base.go`). A receipt notes which later writes had been given as the tip before its own came into the queue. The numbers of those do not stand for it.

**What failed.** Counting every later write, given or not, made a needless conflict on seed 52 of `lab search --order`.

**Cost.** A number that is given both before and after cannot tell the two clients apart, so both get a conflict. The disk notes only that it did, in one bit. After a restart no unsaved write's number stands for such a one, which can make a needless conflict.

**Test.** `TestTheTipOfAWriteThatIsRefusedNamesNoLaterSave`.
