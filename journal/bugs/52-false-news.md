# 52. One false notice makes an item unreadable for 30 minutes

**Found.** A model reading the code.

**Showed.** In the simulator, the item is still unreadable a minute after the notice.

**Cause.** Notices are unsigned. An owner cannot tell a false one from news of a write that its disk has lost, so it waits before it signs its own version above.

**Fix.** Open, and no change was tried. A shorter wait would put old text above a real write whose holder is away, which `TestAnOwnerWithAnOldDiskNeverOverrulesAVersionThatIsOutOfReach` forbids. The cure is a signature in each notice, or kept for the asking by each device that passes one on. That changes the news and its cost on the air, and was not reached.

**Test.** `TestFalseNewsIsAnsweredWithinAMinute` in the stories, which is expected to fail.
