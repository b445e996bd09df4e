# 1630. At 640 processes the black box gives no verdict in time

**Showed** after the devices had ended: the check ran on one core for over 25 minutes, and one stack had `mayHaveHeard` in it.

**Cause.** For each version of an owner that is later wiped, `lostWithCrew` found all the devices that can have heard of it. That compares every pair of devices in every second of the version's life, and mostly ends with the whole district.

**Fix.** The devices come one by one, and the first that was not wiped with the owner settles the question. No verdict changes.

**Test.** `TestADistrictsLostCrewsAreJudgedQuickly` asks about 100 versions among 640 devices. It was stopped at its limit of 10 s without the fix, and takes under a second with it.
