# 1321. A device in doubt served on the word of an owner whose image was put back

**Fixed**, by [the exact rule](#the-exact-rule). **Found** by a model reading the code (R2.4), and shown in the simulator. It takes an image of a whole card, an edit away from all earlier holders, a restart of that edit's holder, and news that is stuck for a minute.

**Cause.** Doubt spares what an owner vouches for, even if an earlier run wrote it. [An image cannot be told from a restart](142-wiped-owner-vouches.md).

**Tried.** Sparing only on the word of the run that wrote the version ends the old answer. But after any plain restart, doubt then spares none of that owner's earlier items, even on the owner itself.
That fails `TestDoubtSparesWhatIsNotInDoubt`, `TestDoubtSparesWhatAnOwnerVouchedForBeforeItLostItsDisk` and `TestAnOwnerInDoubtServesNothingUnderAWriteThatANeighbourMayHaveSaved`. By its code the black box's `needless-doubt` demands the same. We did not ease them.

We did not have the edit's holder report a lost disk. Twins look the same, and word of a loss excuses them.

**First fix.** A device whose catalog has long differed from an owner's word, and whose neighbours are stuck, names one of that owner's later versions as its witness. Quotes carry that wherever the alarm goes.
Whoever lacks it, and yet agrees with the owner's word, knows that the owner has forgotten it. Doubt then spares only what the present run has written (`news/forgotten.go`).

**Cost.** About 18 bytes in such states. The frames are unchanged.

**Left.** [Links](1459-image-vouches-behind-link.md) needed more. One witness is drawn every 8 s. Among many candidates, or behind other late news, the right one can come after the minute.

**Test.** `TestADeviceInDoubtDoesNotServeOnTheWordOfAnImage` failed before. It now also asks the owner, and a device that only hears the alarm, and passes on 20 seeds.

## The exact rule

If the owner has also forgotten 100 new items, the witness is nearly always one of those, whose key shows nobody its owner. The old version was then served on every seed that we played.

**Doubt now spares a version only on the word of the run that wrote it.** The witnesses are gone, and so are the links' spans of forgotten numbers. A marked check still shows in `Cairn-Checked-Ms`.

**Cost.** In doubt, a device refuses items from before their owner's last start, its own too. It serves them with `older=ok`. The lab's first versions are all such.
Doubt is rare in these runs, so they show little of that. Where it lasts, as in [bug 2430](2430-long-doubt-among-many-writes.md), more is refused: in the first 300 s of that run, the earlier rule would have spared 1,597 of 6,629 refusals, but for what a witness showed.

| Miss, % | Before | After |
| --- | --- | --- |
| `harbor --crews 12 --seconds 400 --seed 501` | 32.68 | 32.69 |
| The black box's plan 2 in the simulator, mean of four draws | 58.11 | 58.14 |

Devices of 68afbae6 get no witnesses from upgraded ones, so they are as they were before the first fix.

**Tests.** `TestADeviceInDoubtDoesNotServeOnTheWordOfAnImageThatHasForgottenMuch` failed before. These demanded the unsafe answer, and were changed:

| Test | Change |
| --- | --- |
| The three stories above | The spared items are now written in the story, two minutes earlier. One also demands that an earlier run's item is refused |
| The black box's `needless-doubt` | A marked check covers nothing, and an unmarked one no lower number. An owner must serve only what this run has saved. The excuse of a holder that is awaited is gone |

That rule now has fewer cases: 9,438 in a play of seed 1, where seed 2 had 23,625. Real doubt hardly tries it, so we played it with a build that refuses half of all reads that doubt would not spare, as for [bug 588](588-doubt-beside-a-fresh-check.md). Of 19,460 such refusals none broke it.
