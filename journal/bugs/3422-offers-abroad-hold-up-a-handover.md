# 3422. Other crews' offers held up a handover for good

**Fixed.** **Found** by a model fixing [3128](3128-handover-counts-only-neighbours.md), whose script went on failing with one item left.

**Showed** on real processes in three runs of five, and in the simulator on 16 seeds of 24. What was left was always a note of a neighbour from another crew.

**Cause.** That owner wanted a pin outside its crew, and the leaving device was the only stranger with the body. It stored the pin, but did not count, so the owner offered it again, twelve times a second. Each offer renewed the body's time on the leaving device, so its survey began anew, and the handover waited for that survey.

**Wrong guesses.** That the guests could not pull the body, that the body had left the review's view, and that its partners were being swapped.

**Fix** (`holding/abroad.go`). A stranger is chosen only if it would count, by the same test as any other holder. All 24 seeds then end within 5 s.

**Cost.** None. It ends those offers.

**Test.** `TestOtherCrewsDoNotHoldUpAHandoverWithTheirOffers`, which failed on four of CI's six seeds.
