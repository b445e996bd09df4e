# 2002. A part of the lab could not rejoin if one of its ports had been taken

**Fixed, in the lab.** **Found** by chance failures of `TestPartDiesAndRejoinsWithItsDisks`.

**Cause.** A part that rejoined bound its devices' old ports. While it was dead, the kernel could give those to any connection or listener.

**Fix.** It takes new ones, and `cluster.json` has them.

**Test.** That test now listens on one of the ports while the part is dead.
