# 3260 to 3270. What the fixes of writes and restore broke or left

**Fixed.** **Found** by a model that read those fixes and tried them on real processes, half an hour after they were made.

| Bug | Showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| 3260 | After a queued `put` and a failed `get`, `rm` erased a colleague's edit | [3020's fix](3020-undelivered-read-unguards-put.md) gave a deletion the floor, as if it had no other condition. The user's keys are one, and the floor widened it | Only a user with no keys gets the floor | `undelivered_first.txtar` |
| 3261 | A courier brought a conflict that had been discarded | [The commit names it](3201-conflict-without-its-flag.md) for good, and an export had only the notices that are told | An export notes those that have ended, and an import takes that as a neighbour's word | `restore_rounds.txtar` |
| 3262 | `restore` closed a record in conflict, with exit 0 | The index had no word of it | The index marks such entries. `restore` names them and exits 1, and carries out no such deletion | the same |
| 3263, 3265 | A copy that was taken over hid an open original, after a retraction or when the copy was cancelled | [3251's fix](3251-takeover-doubles-the-board.md) never compared the two statuses | The original stays if they differ for a cancellation, or for a restored word that it no longer has | `restore_taken_over.txtar` |
| 3264 | After an upgrade, a later export doubled an edited victim | Only the very version that 68afbae6 had restored was looked for | Its descendants are refused too | `TestALaterVersionOfWhatTheLastReleaseRestoredIsRefused` |
| 3266 | The board dropped a victim whose deletion was in conflict | A deletion comes with the news, and its commit was heeded only by a read | It is heeded as it is learned | `TestADeletionInConflictIsNeverListedWithoutItsFlag` |
| 3267 | 68afbae6 called every newly unpacked entry changed | The checksum covered a field that it skips | It no longer does | Only the tester's script, with that release |
| 3268 | A name's second deletion stopped `restore` for good | Its condition named the first deletion's version | It asks for an absent item | `restore_rounds.txtar` |
| 3269, 3270 | A new victim with a reused ID and the same fields was restored as evacuated, and an older export replaced the latest | Alike bytes counted as unchanged, so the item went on naming the earlier version | A renamed item is unchanged only if it was restored from that version | the same |

The seeded test of [restored names](../restored-names.md) had missed 3268 to 3270, since each of its edits differs and no name is used twice.

**On the way,** the board called a device's own records unread for the first seconds after a start, though it had been told to wait. It waited for one held record, and took all others to be alike. Each now waits if it must (`api/fetch.go`).

**Left.** A restored record that was in conflict has no flag on the new board. Only the command says so. A damaged incident in a folder of one entry goes unnoticed.
