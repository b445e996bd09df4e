# 3230. After a night off, boards can disagree on whether a victim is evacuated

**Open.** **Found** by a model testing the board from outside. Two crews mark a victim apart, and all devices are switched off. Those that had both marks say "evacuated". One that gets the second only afterwards says "found", and disputed.

**Cause.** Guessed ages order two words only if [the same part of both is guessed](1271-restart-reopens-closed-records.md), and that is each device's own history.

| Option | Result |
| --- | --- |
| Allow guesses that differ by less than the time between the words. Tried | The finder's script holds, since its devices are off for the same 5 s. A real night does not, and `board_restarted.txtar` could fail on a slow machine. Taken back |
| Go by the clocks in the versions alone, on paper | A slow clock then hides a later "found", which is bug 1271 |
| Never order guessed ages, on paper | Every restart of all reopens closed records, which is bug 1271 too |
| Have the later word's owner write down what it has seen by measured ages, on paper | It would end this. But other words name a status by its version, so writing it again changes what those have seen |

The odd board errs towards more work, and says that it is disputed. One more mark settles it everywhere.

**Test.** `TestBoardsAgreeAfterAllDevicesHaveBeenOff` is marked.
