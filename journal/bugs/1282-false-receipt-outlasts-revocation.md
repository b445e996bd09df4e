# 1282. A false receipt still counted as a backup after the revocation

**Fixed.** **Found** by a model reading the code (R1.20).

**Showed** in custody's tests. A forger answered an offer in a sound device's name, and the write was called saved on one disk. A minute after the revocation it was still there only. The next audit is up to 5 minutes away, and a partner that has left is given up after 30.

**Cause.** Receipts and answers to audits carry only the sender's ID. A revocation voided only those in the lost device's own name.

**Fix.** Two devices introduce themselves at their first placement, which gives them a secret, and each receipt has a tag of 6 bytes under that (`holding/receipts.go`). A receipt with no good tag still counts, but is noted. A revocation gives up those partners at once, and a survey finds any that is in reach and has the version.
It also audits each other partner when that is next heard of (`holding/revoked.go`), since answers to audits have no tag.

| Option | Against |
| --- | --- |
| Give up every partner that is silent for 30 s after a revocation | Built. It made a loss of each split: bug 1343 |
| Only the audit | Built. A false receipt in an absent device's name counted for 30 minutes |
| Sign each receipt | On paper. About 170 bytes each would slow the repair of notes |
| Refuse a receipt with no tag | On paper. Each lost introduction would delay a write |

**Second fix.** A receipt with no good tag no longer counts, nor does one from a device that was not offered the version. The sender introduces itself again and repeats its offer, so a lost introduction costs one repeat. Those that the release before has counted are still given up at a revocation.

**Left.** A lost device can give a false receipt in its own name, which counts until it is revoked. A false third is not checked, but no saved version rests on one. By reading, a partner that a finder has named by offering a version in its name only gets the audit.

**Cost.** About 230 bytes each way for a pair of devices, after either starts, and 6 for each receipt. One audit for each partner at a revocation. A pair's first write takes about 0.2 s longer for each introduction that is lost.

**Tests.** `TestAFalseReceiptSavesNoWrite` takes the place of one whose set-up had such a write saved. `TestAnUntaggedReceiptFromBeforeTheUpgradeDoesNotOutlastARevocation` has the rest of that, and `TestAWriteIsSavedThoughTheFirstIntroductionsAreLost` the other side. `TestARevocationMovesNoBackupWhoseHolderAnswers`, and the stories `TestCheckingReceiptsAfterARevocationSendsNoBodyAgain` and `TestARevocationMakesNoLossOfASplit`, bound the cost.
