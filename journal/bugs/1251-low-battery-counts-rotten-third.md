# 1251. A low battery counts a third whose bytes are damaged

**Found** by a model testing the fix of [bug 854](854-third-that-gave-way-still-counted.md) from outside.

**Showed** when four bytes of a photo went bad on the third's card, and the other two holders ran out a minute later. Nobody could read it.

**Cause.** The third confirmed its pin from its catalog.

**Fix.** A survey says which pins are to be counted on. Those are read first, as for `cairn handover`. One that is not proven is offered to that device again, which checks or mends it.

**Cost.** A third reads all that it shares with a holder that goes.

**Test.** `TestALowBatteryCountsAThirdOnlyForSoundBytes`, for a small and a large body. The tester's script holds for both.
