# 1980. Two brief meetings with one device put an island in doubt

**Fixed.** No answer was wrong. **Found** by the long story `TestADistrictRefusesNextToNoReadAsCatchingUp`, in which 47 devices refused reads for 8 s: 0.13% of all, against a limit of 0.1.

**Cause.** A device stood close to another for 4 s, and its beacons did not yet list that one, so it passed for [a radio that hears only others](1322-holder-hears-only-others.md). The claim on it was made 16 s after it was last heard, and lived for 24 s from then. At an age of 40 s it was renewed, most likely by another new neighbour, and so became ripe.

**Fix.** Until it is ripe, such a claim lapses 24 s after its subject was last heard, on its maker and on all who are told. That is what bug 1322's rule had said. A subject that nobody hears for so long has not been in the island without a break.

**Cost.** A claim that is made long after its maker last heard the subject has only 8 s, not 24, to reach the present hearer. The stories of bug 1322 pass on 20 seeds of 20.

**Wrong guess.** Letting a claim follow its news, [as it now does](2091-claims-on-tellers-breed.md), changed nothing in that run.

**Test.** `TestTwoBriefMeetingsWithARadioThatHearsNoCallRipenNoClaim`, which fails without the fix.
