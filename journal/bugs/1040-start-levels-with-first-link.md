# 1040. A base on an old disk got level with its quickest link only

**Fixed.** **Found** by a model testing links from outside. One site had been cut off since the disk's copy was made. Its link was level first, so the base served its own old roster, and saved a write on the condition that this was the latest.

**Cause.** The first far end that owed nothing ended the start. A device with a radio did not wait for its links at all.

**Fix.** A start has one set to wait for, in `news/linked_start.go`, and is level when nobody in it is left.

| Who | Is awaited |
| --- | --- |
| a link that may yet connect: one that is dialled, or any if the device listens | for 5 s after the start, or after an awaited link broke |
| a connection that does not work yet | for 10 s |
| a far end that is starting too | for 10 s, so that a ring does not wait for itself |
| a far end's news | until it has come; or until its lack has raised doubt, and the device's own items have come |

Doubt guards reads but not writes, hence the last condition. A link now sends the far end's own items ahead of other news, and says whether any are left.
Neighbours that start meanwhile are told that the device is catching up.

**Cost.** A device that listens for links, or has one down, answers and writes nothing for 5 s after a start or a pause. Behind a slow link with much news that can be 40 s, and longer if many of its own items are lacking. A link's standing has one more byte.

**Left.** A far end that took over 5 s to connect was not waited for: [bug 1249](1249-start-misses-late-far-end.md).

**Tests.** `TestAStartOnAnOldDiskWaitsForItsSlowestLink` failed before, for a base and for a van beside stale neighbours. `TestLinkedDevicesThatStartTogetherGetLevel` and `TestAStartWaitsOnlyBrieflyForALinkThatIsDown` bound the wait. All pass on 20 seeds.
