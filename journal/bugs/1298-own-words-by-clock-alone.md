# 1298. A phone's own words were put in the wrong order

**Found** by a model testing the clients and TAK from outside, on real processes, in the fix of [1266](1266-phone-disputes-itself.md).

| Showed | Cause |
| --- | --- |
| A held-up "all clear" erased the same phone's later "GAS LEAK" | A client was taken to know all its own words, also its later ones |
| A cancellation ended a later emergency at a merge, after the phone's clock was put back | That clock alone gave the order |
| A slow phone disputed itself, with its earlier word on top | A word that was dated anew had lost its client's time |

**Fix.** A word's type keeps the time that its client gave it, and its device's clock as it was made and as it came (`o=`). It follows its client's other word only if all three agree, and the items' ages do not say otherwise by over 4 s. Else both stay, and an emergency stands.

**Failed.** The first two clocks alone. For a word that has waited, the second is worked out from the first, so a clock that was put back between two waiting words fooled both. All three without the ages: they err alike if the phone's clock is put back and the first device's is ahead.

**Left, and no fix is possible,** if both clocks are wrong in that way and the two words, at two devices that cannot hear each other, are under 4 s apart. Ages are no better than that, so the items are the same as for the other order with right clocks. We built the other answer, which asks that the ages show the order by over 4 s. A phone with a right clock then disputed its own quick edit at the next device, which was bug 1266, and its test failed.

**Cost.** About 9 bytes of type, and 8 more for a repeat that has waited. A held-up word is disputed with its phone's later one. Where two devices' clocks differ by more than the time between a phone's words across a split, it can dispute itself. So it can on a device that has guessed an age wrongly, until that gets a measured one. The server asks for such a pair's ages every 2 s.

**Test.** `TestAPhonesHeldUpWordLeavesItsLaterOne`, `TestAPhonesWrongClockDoesNotOrderItsWordsAcrossASplit` and `TestTwoWrongClocksEndNoLaterEmergencyOnTheMapOrOnPhones` in `internal/tak`. `TestTwoClocksThatErrAlikeEndNoLaterEmergency` in `internal/cot` has the ages, and its last case is marked for what is left.

**Closed** by [named words](../tak-named-words.md). The other answer is now the rule: across devices only measured ages over 4 s apart order a client's words, and its quick edit is a dispute. The mark is gone. `TestAcrossSplitsAPhonesWordGoesOnlyForItsLaterOneAndThenStaysGone` draws the clocks.
