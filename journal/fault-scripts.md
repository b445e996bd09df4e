# The fault scripts that do not hold as they stand

Models that tested earlier builds from outside left 126 scripts, each of one bug on real processes. At 92606ff, 115 held. None of the other 11 shows a fault of the product.
Nine were played again from copies, with the step below changed and the verdict kept, and held. The other two have no case left to set up.

| Script | Why it stops | Changed in the copy | Committed test |
| --- | --- | --- | --- |
| `repeat_stays_after_holder_restart` | [428](order.md) | names its base | `TestARepeatLosesToAForgottenEditWhoseHolderHasRestartedSinceItHeardOfIt` (new), `TestARepeatPassesNoEditThatCameBackFromACopy` |
| `repeat_at_start_skips_list` | 428 | says "first try" each time | `TestARetryAfterAWipeErasesNoneOfManyLaterEdits`, `TestAWriteWaitsForItsHistoryFromWhenItsOwnerIsLevel` |
| `repeated_deletion_drops_queued_write` | 428 | the same | `TestTheRepeatOfASavedDeletionIsAnsweredAndDropsNothing` |
| `repeat_undoes_queued_deletion` | 428 | the same, for its undated cases | `TestNoKindOfRepeatUndoesTheQueuedDeletionOfASavedItem` (new), `TestARepeatDoesNotBringBackWhatWasDroppedOrRemoved` |
| `long_deltas_jam_write` | 428, which it reports as a slow save | the same | `TestDeltasThatAddUpToMoreThanTheBodyGiveWayToIt` |
| `discard_leaves_bodies` | 428. Undated writes no longer keep what they replace | not played | `TestHundredsOfDiscardsReachTheOtherHolder`, `TestOneItemsNoticesLeaveRoomForOthers` |
| `outbox_read_error_overwrites_edit` | The outbox reads its files only at a start | restarts the node while the sector fails | `TestAWriteThatWasRefusedAsDamagedStaysRefused` |
| `outbox_ignores_evictable_copies` | It counts copies, and half are now third holders' pins | counts both, and queues 12 photos for 8 | `TestQueuedWritesTakeTheRoomOfCopiesButNotThatForSavingThem`, `TestAFullCardEvictsThirds` |
| `watch_silent_behind_proxy` | nginx was not installed | nothing | `TestAWatchAsksProxiesNotToHoldItBack`, which checks only the header |
| `large_catalog_stops_filling` | The program that signs its notes is missing | has a new one | `TestSilenceCountsOnlyForItemsThatEveryMemberHasToldOf`, which has 140,000 items but no whole node |
| `alike_hash_hides_edit` | Numbers are drawn at random, so it cannot aim at a hash | not played | `TestAnEditUnderManyLaterWritesArrivesThoughItsShortHashIsALaterVersions` (new) |

The new test of hashes fails if a peer answers with only the newest match and a short hash may close a gap, as in [bug 410](bugs/410-alike-hashes.md). The two older tests did not fail for an edit like another item.
It took an owner that remembers making the edit, since any other asks back, and so learns that its neighbour is behind.
No test of hashes fails if only an overheard sketch is trusted too far.

Since [bug 411](bugs/411-data-folder-in-memory.md), `full_list_stalls_writes` needs `CAIRN_TRUST_MEMORY=1`, as all its folders are in memory. With that it holds.

**At 4799939e,** 113 hold as they stand. The other 13 are the 12 above but for `outbox_ignores_evictable_copies`, and `ready_counts_torn_copy` and `check_reads_memory`. Those two damage a block of a body that now packs into less than one.
Nine were played again and held: those two with random bodies, `full_list_stalls_writes`, `outbox_read_error_overwrites_edit`, and the first five of the table. The other four were not.

**Those four hold too**, on real processes, once each. The first two were played at 5e93438e, and the others at 64d39eff.

| Script | Changed in the copy | Seen |
| --- | --- | --- |
| `watch_silent_behind_proxy` | names nginx's user | The hazard is told through nginx's default buffering |
| `large_catalog_stops_filling` | has a new program that signs 140,000 notes | The keep gets 100 of 100 |
| `discard_leaves_bodies` | makes its 100 displaced versions by wiping the owner, who writes 100 items again among strangers | 0.9 s after the discard no device lists one, and no file has their text |
| `alike_hash_hides_edit` | aims the other way: after the edit, it searches a third owner's version with the same hash, and imports that on both sides | The reader has the edit at its first read, 10 s after its return |

**At 929612e8,** 23 of the 28 scripts of order hold as they stand. The other five stop in their set-up, as in the first table, and their copies hold.

**Of the sets Devices and Tools,** 26 of 27 held after bug 1283. `upgrade_on_full_disk_keeps_format` stopped in its set-up, since its folder is in memory and [1202](bugs/1202-owner-in-memory-saves-on-one-disk.md) then needs two other disks. With `CAIRN_TRUST_MEMORY=1` it holds.

## All 186 at 5c7bf6ee

By then most of the changes above were in the scripts themselves. Each was played once, twelve at a time on a busy machine, in 15 minutes. 183 hold as they stand, and none shows a new fault.

| Script | As it stands | Changed in the copy | Seen |
| --- | --- | --- | --- |
| `outbox_limit_misses_large` | **Fails**: the outbox takes 96 MB | no copy | The limit bounds only memory, and [the manual was corrected](bugs/1018-outbox-limit-and-large-bodies.md) |
| `full_budget_refuses_deletions` | Stops: the last of its 36 photos is refused, to leave [room for a repair](bugs/1277-no-room-for-a-repair.md) | Four devices save them, and two are lost in turn. It checks that the last neighbour is past 75% | At 90%, all 36 deletions are saved |
| `upgrade_on_full_disk_keeps_format` | Stops: its folder is in memory | `CAIRN_TRUST_MEMORY=1` | The earlier release refuses the folder |

The three that are in no set were ported anew, as in the table of four above, and hold.
The keep gets 100 of 100 among 140,000 notes. No device lists a displaced version 0.6 s after the discard; this copy does not search the files. The reader has the edit 10 s after its return.

**At eda84e39,** after the last fix, 182 of the 186 hold. The three above end as they did; their copies and the three ports were not played again.
`ready_without_the_map` failed, and its output was not kept. It then failed in 1 of 90 further runs, since its set-up's layer was [refused](bugs/1507-no-room-beside-a-device-with-room.md), so that there was none for `ready` to count.

## All 193 at 68afbae6

These are all sets but Networks, after news, sites and holders were redesigned. Each was played once, six at a time on six shared cores, and those of Cost alone on eight quiet ones. None shows a loss or a wrong answer.
182 exit 0, among them all seven of First. Four of those prove nothing as they stand, and two others still fail.

| Script | As it stands | Changed in the copy | Seen |
| --- | --- | --- | --- |
| `repeat_at_start_skips_list` | **Fails**, on quiet cores too | It also reads on for a minute | The resent write is on top for up to 5 s, flagged, and then the edit is again: [bug 2320](bugs/2320-resent-try-on-top-for-seconds.md) |
| `many_notes_stall_the_node` | **Fails**: 26% of a core, where it allows 5% | no copy | [Bug 1620](bugs/1620-many-notes-stall-the-node.md). Reads take 2 ms at the median, and 89 ms for 99 in 100 |
| `second_queued_repeat_on_top`, `pause_misdates_repeat`, `clock_at_start_unguards_repeat`, `repeated_deletion_drops_queued_write`, `repeat_undoes_queued_deletion` | Stop at the 428 for a key with no base | They look up the tip before a key's first try, and send it with every try | All hold |
| `reboot_calls_last_write_superseded`, `long_deltas_jam_write` | Exit 1, since they take that 428 for their bug | The same. The first looks before its pause | Both hold |
| `abandoned_write_lands_on_top`, `repeat_two_hops`, `half_close_never_saves` | Exit 0, but every keyed write gets 428 | Their keyed writes have a base, and say that they are first tries | All hold, with writes that are saved |
| `no_room_blames_neighbours` | The same | Its writes have no key | All 80 are saved |
| `full_list_stalls_writes` | Stops on shared cores, with 56,290 of its 65,600 writes made in time | no copy | It holds on quiet cores |
| `watch_silent_behind_proxy` | Stops: nginx is not installed | no copy | It holds with Debian's nginx |

The four scripts that are in no set were not played.
