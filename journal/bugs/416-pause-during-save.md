# 416. After a pause, the page saves twice or denies a saved item

**Found** by a model testing the page in Chromium, in 5 of 5 photo saves.

**Cause.** The page repeated a write only after silence or a 500. After a 429 or 504 it dropped the key and freed the form, so the next tap was a new write:
a follow-up got the next free name, and a new item failed on its own first try.

**Fix.** A draft keeps its key, and its form stays locked, until the outcome is known: the write is taken, a first try is refused, or no repeat can change the item any more.
In that last case the page reads the item, and takes the write for saved if that is what stands there. Every try names the tip from before the first.

**Tried**, on paper: freeing the form and keeping the key. A key is bound to its body, so a changed draft would have had two writes in doubt.

**Cost.** One more look-up before each save. A form whose repeat meets a lasting fault, such as a full disk, stays locked; other forms can be opened.

**Test.** `TestADraftKeepsItsKeyUntilItsOutcomeIsKnown`, whose five cases all failed before. On real processes, stopped for 20 s within 0.6 s of a photo's request and with Save tapped whenever it could be, 5 of 5 were saved once.
