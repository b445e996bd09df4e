# 3280: a base was "safe to switch off" seconds after its mate had died

**Fixed. Found** by a model that tested the fix of [3003](3003-last-base-is-safe.md) from outside.

**Cause.** A handover counted what the mate had shown at any time in its run, and a dead link takes up to 20 s to show.

**Fix.** It asks the mate about every pin at rest, and again once that answer is 5 s old. It wakes each for which the answer is not `kept`, and all once the link is down.

**Cost.** About 18 bytes on the bases' link for each pin, at 384 pins a round trip.

**Test.** `TestABaseHandsOverOnlyOnItsMatesFreshWord`.
