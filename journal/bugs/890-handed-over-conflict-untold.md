# 890. Readers are not told of a conflict whose loser was handed over

**Fixed.** **Found** when the fix of [bug 803](803-twins-earlier-write-unflagged.md) made a conflict of the fork in `TestAHandoverCoversABackupThatOnlyNewsHasOutranked`.

**Showed.** A device had been handed a backup that only news had outranked. It then met the owner, who had written over that version unseen. After 160 s, readers had not been told, and it had no second holder.

**Cause.** Such a body waits in silence for the higher version or for a notice. Its holder need not want that version, and the owner gave a notice only where it had proof of the order. So the graver case stayed untold.

**Fix.** The owner's verdict that the body is displaced ends the wait too.

**Other option.** The owner could give a notice of every conflict itself. But one that has lost its disk may only lack a witness, and would then alarm readers during the 10 s in which holders look for it.

**Test.** The one above, which fails without the fix.
