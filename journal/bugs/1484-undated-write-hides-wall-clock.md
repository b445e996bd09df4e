# 1484. An undated write's age hid that it rested on a wall clock

**Fixed.** **Found** by a model checking its record of requests on 48 nodes.

**Showed** when such a write waited out a restart in which the clock moved a day ahead. A note of 22 s was "at least 86,422 s" old on all devices, with no mark of a guess.

**Cause.** [Bug 1049](1049-lower-bound-hides-guess.md) gave the catalog both marks. The time of a write, and of a body that goes to a new holder, still had only one.

**Fix.** That time says whether a lower bound counts a wall clock's time, the device's or its client's. The catalog and the outbox's listing take both marks from it. The tester's script holds, queued and resent.

**Cost.** One more value of a byte in offers.

**Test.** `TestAnUndatedWriteThatIsResentAfterAClockJumpHasBothMarks` in the stories.
