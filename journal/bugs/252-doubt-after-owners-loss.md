# 252. A device in doubt refuses the items of an owner that has lost a disk

**Found** by the black box, as `needless-doubt`: 86 reads on seed 1 and 10 on seed 3, in one run at 1988d28.

**Showed** as `catching-up` within 50 s of having had all of that owner's news. No answer was wrong.

**Cause.** There were two. The first fix of [142](142-wiped-owner-vouches.md) kept one check for each owner, so word of a loss undid what the old disk had rightly vouched for.
And the rule took a check with the new disk to cover versions from before it. Serving those could outlast the minute, since a holder in the island may have their successors.

**Fix.** A device keeps its checks from before a loss for a minute. At first it kept three, and 21 reads on one seed were still refused: each device that notices a loss dates it anew, and those dates pushed the old check out. The rule now takes a check on a version that was signed after a loss to cover only versions that are as young.

**Left.** One refusal by a rolled-back owner of its own item, at a machine load of over 200, was not traced, and its record is gone. Doubt never covers own items. But a process that stands still for 3 s
gets level again, and a read that waits for a slow disk is refused in the same words. The rule can see neither.

**Test.** `TestDoubtSparesWhatAnOwnerVouchedForBeforeItLostItsDisk` and `TestACheckOutlastsManyWordsOfALaterLoss`, which failed before, and `TestEdgesOfWhatAnOwnerVouchesFor` for the rule.
