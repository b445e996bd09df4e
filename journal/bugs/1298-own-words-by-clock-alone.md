# 1298. A phone's own words were put in the wrong order

**Found** by a model testing the clients and TAK from outside, on real processes, in the fix of [1266](1266-phone-disputes-itself.md).

| Showed | Cause |
| --- | --- |
| A held-up "all clear" erased the same phone's later "GAS LEAK" | A client was taken to know all its own words, also its later ones |
| A cancellation ended a later emergency at a merge, after the phone's clock was put back | That clock alone gave the order |
| A slow phone disputed itself, with its earlier word on top | A word that was dated anew had lost its client's time |

**Fix.** A word's type keeps the time that its client gave it, and its device's clock as it was made and as it came (`o=`). It follows its client's other word only if all three agree. Otherwise both stay, and an emergency stands.

**Failed.** The first two alone. For a word that has waited, the second is worked out from the first, so a clock that was put back between two waiting words fooled both.

**Left.** If a phone's clock is put back between two words across a split, and the first device's clock is also ahead of the second's by more than the time between them, all err alike. The items are then the same as for the other order with right clocks. Their ages would tell, but differ from device to device, and all devices have to agree on what stands.

**Cost.** About 9 bytes of type. A held-up word is disputed with its phone's later one. Where two devices' clocks differ by more than the time between a phone's words across a split, it can dispute itself.

**Test.** `TestAPhonesHeldUpWordLeavesItsLaterOne` and `TestAPhonesWrongClockDoesNotOrderItsWordsAcrossASplit` in `internal/tak`. `TestTwoClocksThatErrAlikeEndNoLaterEmergency` in `internal/cot` is marked for what is left.
