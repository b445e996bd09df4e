# 652. An owner knows of no second holder just after a large save

**Found** by `TestALargePhotoIsSavedInLittleMoreThanItsAirtime`, on two seeds of 40. For a short while that story waited 5 s instead.

**Saved held.** In both traces the keeper had synced every chunk and the list before it said anything. A keeper announces a version only then.

**Cause.** The keeper sends its receipt once and the notice three times. The owner lost the frame with the receipt, and ended the write on the notice,
which does not say who has the version. So it began a repair, which found the keeper 0.3 and 1.0 s later.
A small write ends in the same way, and its repair is cheap. That of a large one could send megabytes to a third device, if the search were lost too.

| Option | Verdict |
|---|---|
| Take the peer that was offered the version for its keeper | A guess: an earlier placement may have stored it. The owner would count on a device that lacks it. |
| Send the receipt three times | It only makes the case rarer. |
| Repeat the offer, which the keeper answers with its receipt | **Chosen**, for large writes. After 1.4 s, or within 1.5 s of a client's deadline, the write is saved on the news as before. |

**Tests.** `TestAnOwnerThatMissesTheReceiptOfALargeWriteStillKnowsItsKeeper` failed on 10 seeds of 10 before, and on none of 40 after.
`TestALargeWriteIsSavedOnTheNewsIfNoReceiptComes` loses every receipt. The first story no longer waits.
