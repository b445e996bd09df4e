# 1282. A false receipt still counted as a backup after the revocation

**Fixed** once the named holder is heard of after the revocation; 1343 took out the giving up after 30 s. **Found** by a model reading the code (R1.20).

**Showed** in custody's tests. A forger answered an offer in a sound device's name, and the write was called saved on one disk. A minute after the revocation it was still there only. The next audit is up to 5 minutes away, and a partner that has left is given up after 30.

**Cause.** Receipts and answers to audits carry only the sender's ID. A revocation voided only those in the lost device's own name.

**Fix.** A device that gets a new list audits each partner that it counts on by a receipt, and gives up one that is silent for 30 s (`holding/revoked.go`). A note carries that over a restart.

**Not chosen, on paper.** Signed receipts add about 170 bytes to each write and each audit, and a finder can still sign for a body that it has thrown away.

**Left.** Until the revocation a receipt can be false, which the manual now says. A false third is not checked, but no saved version rests on one.

**Cost.** One audit for each such partner, and nothing without a revocation. In the simulator, with 16 devices, 800 items of 30 KB and 0, 4 or 8 devices away, the revocation sent no body, with the fix or without. The thirds that are made for a silent partner had them already.

**Tests.** `TestAFalseReceiptDoesNotOutlastARevocation` failed before, in all three cases. `TestARevocationMovesNoBackupWhoseHolderAnswers` and the story `TestCheckingReceiptsAfterARevocationSendsNoBodyAgain` bound the cost.
