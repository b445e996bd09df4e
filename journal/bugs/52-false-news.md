# 52. One false notice makes an item unreadable for 30 minutes

**Found.** A model reading the code.

**Showed.** In the simulator, the item is still unreadable a minute after the notice.

**Cause.** Notices are unsigned. An owner cannot tell a false one from news of a write that its disk has lost, so it waits before it signs its own version above.

**Fix.** Open: one was built, and taken out again because it put older text on top.

| Option | Result |
| --- | --- |
| Overrule after 30 s, if the owner has saved the item since its start | Built. The test passed, but news of a twin's real write was then overruled too. |
| The same, unless there is any sign of the name on another disk | Built. It held while the carrier of the news remembered the twin. After one restart of that carrier, its island read the older text under a higher number. It also leaves every item that the owner has not written since its start. |
| A shorter wait for those | It puts old text above a real write whose holder is away. |
| A code under the owner's key in a version's 20 random bits | Judged on paper. Few bits can be guessed, and many make a wiped owner use a number twice. |
| A signature in each notice | It would cure this, and make a notice about 90 bytes instead of 20. Not tried. |

So no wait can be right with unsigned notices: a false one, and a true one whose holders are away, give the owner the same frames.

**Test.** `TestFalseNewsIsAnsweredWithinAMinute` in the stories is expected to fail. `TestNewsOfATwinsWriteIsNotTakenForFalse` failed under both attempts, and `TestAnOwnerWithAnOldDiskNeverOverrulesAVersionThatIsOutOfReach` guards the third row.
