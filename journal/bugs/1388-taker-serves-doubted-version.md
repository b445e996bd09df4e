# 1388. The taker of a version in doubt served it

**Fixed.** **Found** by a model testing the fixes from outside. The fix of 1347 opened this way to it. By the code, a repair in doubt had it too.

**Showed** on real nodes. A backup heard a van one way, and doubted its version. Its battery ran low, and it handed that to a neighbour, which served the old text 78 s after the van had come.

**Cause.** Only an alarm spreads doubt, and a radio that is heard one way raises none.

**Fix.** A device whose doubt has no alarm names the versions that it is about to send, 2 s ahead and then every second while it has cause (`holding/told_doubt.go`). Its neighbours doubt those versions until 10 s after the last telling. A second tester found the same one hop further, so a taker that sends the version on tells the time that is left. `TestATakerThatHandsAVersionOnPassesItsDoubtOn` failed before.

**Not chosen, on paper.** An alarm for that owner: one broken radio beside a low battery would stop a whole island's reads of it.

**Left.** A taker that is killed and started was seen to send the version to a reader, probably before the next telling. One that is stopped and started no longer tells whom it has handed it to. Those then serve it, as [any mate out of earshot](1322-holder-hears-only-others.md) does. The doubt ends with the sender, as it would if the van left. Nothing then joins the taker to the van.

**Cost.** Such a repair or handover begins 2 s later, and takes a frame a second.

**Test.** `TestWhoeverIsSentAVersionInDoubtSharesTheDoubtWhileItLasts` fails without the fix.

**Still open.** A third tester showed the stopped taker again, 2 times in 2: the next device served the old text after 10 s. By the code, what a taker has sent (`doubts.sent`) is kept only in memory. No fix was tried, for lack of time. `TestATakerThatHasHandedAVersionOnTellsItsDoubtAfterARestart` is marked for it. That kills the taker after its handover.
