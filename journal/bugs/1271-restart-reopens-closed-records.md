# 1271. A restart of all devices reopened closed records

A model testing the fix of [1060](1060-cancellation-hides-unseen-find.md) from outside found this regression twice. After the upgrade, a hazard that had been cleared, active and cleared was active again. After any restart of all, a victim whom one crew had found and another, apart, had evacuated was found again. Both stayed disputed.

A guessed age told no order. But once all devices have restarted every age is a guess, and none will be measured again.

Two guessed ages now tell the order if the clocks that numbered the two versions agree with it. `TestAStepOnwardStillStandsOnceAllAgesAreGuessed` and three cases of `TestWordsThatNameNothingGoByTheAgesThatCanBeTrusted` show it. `TestStatus` runs with equal ages again too, where one case is a wider dispute than at b5f928ba.

That left a wrong answer. A clock that was slow as it wrote, and was put right while its device was off, errs in its version and its age alike. Its "found" then passed for the earlier word. We first took that for unknowable, but the catalog notes how much of each age is guessed. An unseen step onward of another device now replaces a word only if that is the same for both, as it is for words that had met before the restart.

**Cost.** Two crews that mark a record apart, and restart before they meet, can get a dispute. So can writers whose clocks differ by more than the time between their words. Words without `saw=` keep their earlier meaning, and still go by the clocks.

**Test.** `TestASlowClockHidesNoLaterFindOnceAllAgesAreGuessed` in `internal/board`, whose two ages each say what was guessed, and `board_restarted.txtar` in `cmd/cairn`.
