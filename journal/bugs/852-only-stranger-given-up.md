# 852. Three unanswered requests waste a meeting with another crew

**Fixed.** **Found** by playing `TestANewVersionReachesASecondGroupAtTheNextContact` on more seeds. It failed on 1 of 60.

**Cause.** The owner waits 20 s before it spends air on a holder abroad. On seed 3 only one of the six strangers had room by then.
Their link was about 0.9, but three requests amid both crews' transfers brought no answer. The owner gave up after 2.5 s, and began a rest of 15 s that is meant for poor links.
We did not trace whether the requests or the answers were lost.

**Fix.** A stranger with a good link is asked six times for a new version (`holding/place.go` `engageNext`). Poor links and backlogs keep three.

**Not built.** Dropping that rest would still leave the body's own rest of 5 s, which outlasts this contact. A shorter first wait would send what strangers [fetch anyway](../failing-together.md#a-holder-in-another-crew).

**Cost.** Up to three more short messages to a stranger that does not answer. Whole runs were not measured.

**Test.** The same story, which now passes on seeds 1 to 60. The copy takes 21 to 29 s of the 30, and 29 on seed 3, so the first wait leaves little to spare.
