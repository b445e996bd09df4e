# 97. After a reload during Save, saving again doubles a write or denies it

**Found** by a model testing the page in Chromium.

**Showed** as a doubled follow-up, or as "Nobody else will see this" of an item that others read.

**Cause.** The draft kept neither the write's key nor that it had been sent.

**Fix.** The whole write and its key go into the draft before it leaves. A form that finds one repeats it, with its time marked as a guess, before anything else can be typed.

**Cost.** If the browser had no room for the photo, the form can only say "unconfirmed". If it had none for the draft at all, it warns of that as before.

**Test.** `TestAReloadDuringSaveSettlesThatWrite`, in Chromium. It failed before the fix.
