# 853. An owner counts a third that it has just released

**Fixed.** **Found** by `TestWideSeedsOfFixedBugs`, once other changes had redrawn seed 1167. After 90 s of low battery, only one device with charge had a version pinned.

**Cause.** A survey had found the version pinned on device 2, and the step that would use the answer waited for its turn.
At 187 s the owner released that device, which turned its pin into a copy. At 197 s the step noted it as the third, from the old answer.
When the owner's battery ran low at 262 s, both of its neighbours seemed to have the version, so it asked neither.

**Fix.** A survey's answer makes no third if the holder has since been released, or is known to have lost its disk (`holding/survey.go` `stillPinned`).
The step then takes the usual handshake.

**Not built.** A handshake for every pin that a survey finds would need no such rule, but costs air. Neither way was measured on whole runs.

**Tests.** `TestLaterWordOutweighsASurveysAnswer`, and the same seed.
