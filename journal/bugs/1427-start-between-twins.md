# 1427. A start between twins got level with only one

**Fixed.** **Found** by the search's rule `level-too-soon`, `--order` seed 65007288, and traced by a model at f04b7324.

**Showed** as a device that was level 1.5 s after its first answer, without an edit that one of the answering devices had.

**Cause.** Gaps go by name. One twin's state opened the gap, and the other's closed it.

**Fix.** A link notes when two runs of one name are heard by turns. A starting device then lets neither the states nor the sketches of one close its gap to the other, while that one is heard.

**Left.** A running device still holds one gap for both. It cannot tell a twin from a replay of an earlier run, which must not raise an alarm.

**Cost.** A start beside twins can take as long as beside any neighbour whose news is slow.

**Test.** `TestAStartBetweenTwinsGetsTheNewsOfBoth` failed on 4 seeds of 4, and passes on 30. The search's seed passes at f04b7324 with only this change.

## A running device

**Fixed.** What was left is a wrong answer. Between twins of which one had an edit, whose notices were lost, a device served the old version past the minute on 6 seeds of 6 in the simulator. Each state of the other closed the gap.

Each run of a name that is heard by turns now has a clock of its own (`news/twins.go`). After 40 s it raises an alarm on all owners, if that run has proved that it is live, which a recording cannot.
We did not make a claim, since those go by name: whoever hears only the other twin would answer it.

**Cost.** While a twin's news is stuck, its island refuses all that nobody vouches for. The frames are unchanged.

That happened too, on 4 seeds of 4, where no device heard both twins. So word of two overlapping runs counts as hearing them by turns.
Beginning the clock only with that word still failed on 11 seeds of 30, so it runs for any name that has lately had two disks.

**Left.** That word has to reach the device that hears the twin within the minute. We played only a row of four.

**Tests.** `TestADeviceBetweenTwinsServesNoOldCopy` and `TestADeviceBesideOneOfTwoTwinsServesNoOldCopy` pass on 40 seeds.
