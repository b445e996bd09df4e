# 1388. The taker of a version in doubt served it

**Fixed.** **Found** by a model testing the fixes from outside. The fix of 1347 opened this way to it. By the code, a repair in doubt had it too.

**Showed** on real nodes. A backup heard a van one way, and doubted its version. Its battery ran low, and it handed that to a neighbour, which served the old text 78 s after the van had come.

**Cause.** Only an alarm spreads doubt, and a radio that is heard one way raised none.

**First fix, since removed.** A sender named the versions that it was about to send in doubt, and its neighbours doubted them until 10 s after the last telling. Two more testers then found three gaps:

- A taker that handed the version on said nothing. That was mended.
- A taker that was killed and started sent it to a reader, in 3 runs of 7.
- A taker that was stopped and started forgot whom it had handed it to, and they served it after 10 s, in 4 runs of 4.

Each was state that lay only in one device's memory.

**Fix.** Such a radio now [raises an alarm](1322-holder-hears-only-others.md), which is in every state, and so in the answers to a start's greeting. No device need remember what it has sent.

Doubt of a neighbour that hears nobody still has no alarm. That one recites all that it holds, so its news itself spreads.

**Cost.** That of the alarm. A handover in doubt no longer waits 2 s.

**Tests.** `TestATakerThatHasHandedAVersionOnTellsItsDoubtAfterARestart` failed before, and has lost its mark. The first fix's two tests still pass.
The testers' script gave no old answer on real processes in 8 runs: with a stop, a kill, a low battery, and a link on either side of the taker.
