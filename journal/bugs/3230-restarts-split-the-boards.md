# 3230. After a night off, boards can disagree on whether a victim is evacuated

**Fixed, unless the marks' writers could not measure the record's age.** **Found** by a model testing the board from outside. Two crews mark a victim apart, and all devices are switched off. Those that had both marks said "evacuated". One that got the second only afterwards said "found", and disputed.

**Cause.** Guessed ages order two words only if [the same part of both is guessed](1271-restart-reopens-closed-records.md), and that is each device's own history.

**Fix.** Both writers have seen the record, so it is a moment that they share. A status now says, under its signature, how long after the record's version it was given (`item/remark.go`). Two such words are ordered by that and by the clocks in their versions, which are the same on every device and for ever. A wrong clock does not enter it. The finder's script holds.

| Option | Result |
| --- | --- |
| Allow guesses that differ by less than the time between the words. Tried | The finder's script holds, since its devices are off for the same 5 s. A real night does not, and `board_restarted.txtar` could fail on a slow machine. Taken back |
| Go by the clocks in the versions alone, on paper | A slow clock then hides a later "found", which is bug 1271 |
| The same, if each clock agreed with some other device's, on paper | A crew that has no real-time clocks and starts together is slow together |
| Never order guessed ages, on paper | Every restart of all reopens closed records, which is bug 1271 too |
| Have a device that has measured the order write that down, on paper | Any device may be the only one to have both words, and none can tell. So all would write an item for each such pair |

**Cost.** About 7 bytes in a status's type, which earlier releases pass on and serve as a parameter. They still go by their own ages.

**Left.** The old rule holds for two marks of different versions of the record, for one that was mended, restored or signed by an earlier release, and where the record's age was a guess at its writer, as on the morning after it was made. There the writers share no measured moment. A device that gets the second mark after another night then has the same ages as if one writer's slow clock had been put right that night, so it cannot close the record unless it is told. The odd board errs towards more work, and says that it is disputed. One more mark settles it everywhere.

**Tests.** `TestMarksKeepTheirOrderOnEveryBoardAfterANightOff` in `client` failed before, with nights that differ by an hour. `TestMarksThatSayWhenTheyWereGivenHaveOneOrderWhateverTheAgesAndClocks` is the property. `TestBoardsAgreeOnAnOldRecordAfterAllDevicesHaveBeenOff` is marked.
