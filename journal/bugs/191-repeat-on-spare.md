# 191. A dated repeat on a spare is signed above the lost device's newer edit

**Found** by a model testing the operator's tools from outside.

**Showed** when the lost device's partner returned.

**Cause.** Any version under the spare's key outranked any under the revoked one, even a write first sent before both the edit and the revocation.

**Fix.** That holds only for writes first sent since the spare took over. Earlier ones are placed by their times.
At first only the spare's disk knew which were which. After its loss, a finder's later version that only then arrived stayed on top of the spare's write, as a story showed. The commit now says so itself, in a flag.

**Cost.** Earlier builds cannot read a commit with that flag.

**Left.** A write that was not saved before the spare lost its disk, and is repeated afterwards, seems to be from before the takeover. A finder's later version then stays on top, flagged, with the repeat displaced.
The new disk would need the time of the takeover, which no file or device has: each knows only when it heard of the revocation.

So that order is unknowable. Both versions are kept, and readers are told of [a conflict](../order.md): no age settles a revoked key's version above one that is not. A write over a version that the spare has signed since the takeover counts as after it too.

**Test.** `TestARepeatOnASpareBuriesNoLaterEditOfTheLostDevice` in `internal/fieldtest` and `TestASparesWriteStaysAboveAFindersLaterOne` failed before their fixes. The story beside the latter requires the conflict.
