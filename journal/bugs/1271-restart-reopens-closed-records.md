# 1271. A restart of all devices reopened closed records

A model testing the fix of [1060](1060-cancellation-hides-unseen-find.md) from outside found this regression twice. After the upgrade, a hazard that had been cleared, active and cleared was active again. After any restart of all, a victim whom one crew had found and another, apart, had evacuated was found again. Both stayed disputed.

A guessed age told no order. But once all devices have restarted every age is a guess, and none will be measured again.

Two guessed ages now tell the order if the clocks that numbered the two versions agree with it. `TestAStepOnwardStillStandsOnceAllAgesAreGuessed` and three cases of `TestWordsThatNameNothingGoByTheAgesThatCanBeTrusted` show it. `TestStatus` runs with equal ages again too, where one case is a wider dispute than at b5f928ba.

**Cost.** A clock that was slow as it wrote, and was put right before two crews met, errs in both ways alike. After a restart of all, its word can pass for the earlier. A step back is safe from that if the word that would hide it has `saw=`. Where the writers' clocks differ by more than the time between their words, or only one age is guessed, the dispute stays.

**Open.** `TestASlowClockHidesNoLaterFindOnceAllAgesAreGuessed` in `internal/board` is marked for the slow clock. Its versions and ages are just those of a right clock and the other order, so the only other answer is the dispute of every such pair, which was this bug.
