# 1064. One user's board went back from "found" to "evacuated"

A model testing the board from outside found it. Reading the board raised no floor for a follow-up, and one that was below its floor was dropped, so the word before it stood, with no doubt. A follow-up that the device had never heard of could not be noticed at all.

The board now lists the follow-ups with a status as `heard`, deletions included, and the Go client and the page raise their floors. The Go client also notes a hash of each one's name under its record, since floors cannot be listed. Where the device lacks any, the record is marked as outdated. If its status would leave nothing to do it is `unknown`, and `board` exits 3. `ls`, `get` and the page call no follow-up the latest then.

`board_floors.txtar`, and in Chromium `TestTheBoardAndTheMapGoBackToNothingOlderOnAnOlderDisk`, show it. `TestARecordHasOneStatusOnTheBoardAndInTheFeatures` demanded the fall back, and now demands `unknown`.

The first form made every such status unknown. That hid "found" from a user who had merely written "evacuated" elsewhere, so an open status now stays, marked.

**Cost.** Two synced files for each follow-up that a user first sees. If such a follow-up is lost for good, its record stays marked for that user, as a read stays refused below a floor. A record that is deleted and closed on the device is not listed, so nothing marks it.
