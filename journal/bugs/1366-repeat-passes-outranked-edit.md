# 1366. A repeat goes above later edits that a forgotten version outranks

**Fixed.** **Found** by `lab search --order`, as `saved-over-later` on seed 62017836.

**Showed.** An owner with an old disk and a slow clock saved four edits. A version that it had forgotten then turned up, with a higher number. Before the owner had signed its last edit again, a repeat from before those edits came, and was saved on top.

**Cause.** A write was judged only against the tip, and was rightly found later than that.

**Fix.** While the tip is another disk's, a write is also judged against this disk's own saved versions. If it is proven earlier than one, it gets `superseded`, unless its condition names the tip.

**Cost.** None: it gets the same answer a moment later.

**Test.** `TestARepeatPassesNoEditThatAForgottenVersionOutranks` in `internal/custody`.
