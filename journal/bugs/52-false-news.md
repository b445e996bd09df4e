# 52. One false notice makes an item unreadable for 30 minutes

**Found.** A model reading the code.

**Showed.** In the simulator, the item is still unreadable a minute after the notice.

**Cause.** Notices are unsigned. An owner cannot tell a false one from news of a write that its disk has lost, so it waits before it signs its own version above.

**Fix.** Only a twin can have written above what the owner has saved since its start. So the owner now overrules such news after 30 s, unless it has had any sign of its name on another disk, or the news has come through a restart, which forgets such signs. Then it still waits 30 minutes.

**Open** for an item that the owner has not saved since its start, and for an owner with such a sign, as after its own lost disk. No wait can be right there:
a false notice, and a true one whose holders are away, give the owner the same frames.

| Option | Against |
| --- | --- |
| 30 s whatever the signs | Built. A twin's real write was overruled, and the older text was read. |
| A shorter wait for every item | It puts old text above a real write whose holder is away. |
| A code under the owner's key in a version's 20 random bits | Judged on paper. Few bits can be guessed, and many make a wiped owner use a number twice. |
| A signature in each notice | It would cure this, and make a notice about 90 bytes instead of 20. Not tried. |

**Cost.** If a twin's news arrives with no word of the twin and no holder, the original's text is on top after 30 s instead of 30 minutes, until a holder comes.

**Test.** `TestFalseNewsIsAnsweredWithinAMinute` in the stories, which was expected to fail. `TestNewsOfATwinsWriteIsNotTakenForFalse` fails without the look for signs. `TestFalseNewsIsAnsweredByAnOwnerThatHasRestarted` is expected to fail.
