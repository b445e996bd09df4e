# 3640. On a mesh, a chooser that was not heard kept a revocation from its island

**Fixed.** **Found** by the model that tried a fix of [1721](1721-guests-can-be-crowded-out.md), in the control of its trial. It has been seen only in the overlay's simulated network.

**Showed** where one island has a revocation and another lacks it, and the second's chooser hears the first but is not heard there. The others could all reach each other. On 12 seeds of 12, nothing had crossed after two minutes.

**Cause.** The chooser tells its followers that it hears the other island, so they leave that to it. The other chooser heard a follower's announcement and made it a guest, but did not knock. So the follower never sent it a frame.

**Fix.** A chooser that hears a follower with another key now visits it, as it would one with the same key.

**Cost.** One knock and its answer for such an announcement, while two keys are about.

**Test.** `TestARevocationReachesAnIslandWhoseChooserIsNotHeard` failed before.
