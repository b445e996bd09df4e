# 417. A follow-up stops counting when its record is corrected

**Found** by a model using the page and the commands. The owner mended a victim's age, and the list no longer said "evacuated". `get` and the API never told of a follow-up, and areas left out one without a place.

**Cause.** The catalog could not tell an edit from a new record under a deleted name, so only the very version counted. That rule lived in the page alone.

**Fix.** A record that follows a deletion says so in its stored type, and its edits carry that on. Package `followup` has the one rule, the API applies it to the catalog and the outbox, and the page and the commands only word the result.
No device can tell "46, not 64" from "and a child", so a follow-up that missed an edit is always marked, and never hides one about the present version.

| Option, judged on paper | Against |
| --- | --- |
| Count every follow-up, with the mark | A new victim would stand under a deleted one's "evacuated" ([21](21-follow-up-heads-new-record.md)). |
| Each device remembers deletions | One that was away never hears of a deletion that has been written over. |
| The editing client names the first version | A correction by curl would not. |
| Mark every edit with its record's first version | It fails safe, but adds 14 bytes to every edited item's news, which is the scarce thing. |
| Mark only records that follow a deletion (chosen) | Names that were used again under earlier releases, or by a wiped owner among strangers, look edited. |

The mark takes the room of `about`, so no bound on a type or a commit has changed. A run without deletions signs the same bytes as before.

For areas, copying the record's place into the follow-up would have left out those already written, and those whose record is moved. The catalog's selection uses the record's place as well.

**Cost.** `client.Item` can no longer be compared with `==`. A follow-up is still listed apart, which is the safe side, if its record is corrected after a restore over a deletion or by another device.

**Test.** `TestAFollowUpStillCountsWhenItsRecordIsCorrected` in Chromium and `follow_up_corrected.txtar` failed before. `internal/followup` has the rule's table.
