# 2000. False news of a signed write's number made its owner call it saved

**Fixed.** It took a device that has the radio key and sends false news. **Found** by `FuzzMutatedFrames` on seed 6, once [a line's numbers](1990-second-displaced-version-untold.md) differed only in their high bits.

**Cause.** An owner takes news of a version that it has signed as proof that another device has it. It compared only the number. It also rebuilt the body from its own delta, and took that for one that had come back.

**First fix.** Both needed the news to have the version's hallmark. But a liar who has overheard the commit knows that.

**Fix.** Only a [tagged receipt](1282-false-receipt-outlasts-revocation.md) saves a write, or pins it on its owner. News of it only makes the owner repeat its offer at once, and then the write goes on to a neighbour as any other.

That first broke the retry of a write whose own disk had failed after its receipt, which had gone by the news too. A write now remembers its receipt.

**Cost.** A lost receipt delays a write by one repeat. If its keeper leaves in that moment, others may serve the version while its owner still calls it unconfirmed, and does not serve it, until any neighbour has taken it.
With this and the fixes of bugs 1282 and 1627, `edits --crews 4 --seconds 300` missed 30.3% where it had missed 29.3%, and `storms` 38.5% where it had missed 38.4%. Both saved all writes within 5 s. That is one run each.

**Tests.** `TestFalseNewsOfASignedWritesNumberDoesNotSaveIt` has both hallmarks. Three tests had lost every receipt and demanded "saved": `TestNewsSettlesAWriteWhoseAcknowledgementIsLost`, `TestALargeWriteIsSavedOnTheNewsIfNoReceiptComes` and the test of bug 1502. For a while they lost only some. They lose all again, and pass by the signed receipt of [bug 3279](3279-missed-receipt-locks-owner-out.md). The first two have new names.
