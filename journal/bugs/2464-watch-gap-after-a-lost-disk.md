# 2464. A watch on a device with a new disk did not tell of two versions

**Open, and not settled between the node and the check.** **Found** by [the outside check](../growth-round-outside-check.md#640-processes) at 5e5d5610, seed 44004: `watch-gap` broke in 2 of 5,442,287 cases.

Device 528 started on an empty disk at 566 s. A watch of the notes began at 567.3 s, from an empty listing, and told of old versions of two notes at 569.0 s. A listing at 582.3 s had their latest versions.
The watch had not told of those when it was closed at 587.3 s, though it brought other events until 584.7 s. It had all 757 other notes right.

A device that is fetching 20,000 names can pass the 4,096 changes that a watch catches up on. It then sends `reset` and goes on, and the client must list again. **The black box skips that event and does not record it,** so it would call such a watch a gap.
If no `reset` came, the node left a client with two outdated versions, and did not say so.

**Next.** Record `reset`, and play a watch on an empty disk beside a large catalog.
