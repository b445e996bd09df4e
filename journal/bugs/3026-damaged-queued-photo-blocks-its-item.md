# 3026. One bad byte in a queued photo blocked all later edits of its item

**Fixed.** **Found** by a model testing the outbox from outside.

**Showed** on real nodes. A sound later write still waited 90 s beside two idle neighbours, and a direct one was refused.

**Cause.** A write that had lost a chunk was put off, as if room might come, and so kept its place for good.

**Fix.** It ends, and the outbox lists it as `damaged`, like one whose own file is bad. If the card has only failed to read the chunk, it is still tried until a later write of its item is queued.

**Cost.** None. The outbox's files are as before.

**Test.** `TestAQueuedPhotoWithABadChunkHoldsUpNoLaterWrite`.
