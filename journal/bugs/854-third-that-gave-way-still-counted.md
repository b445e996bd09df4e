# 854. A third that gave way is still counted, so a handover stops short

**Open.** **Found** by reading the code for [bug 853](853-released-third-still-counted.md), and then shown in a story.

**The story.** An item of 60 KB is pinned on three devices. The third gives way, by the call that a full card makes. Two more devices walk up.
75 s after it gave way, the owner and its partner are told that their batteries are low. Two devices with charge should then pin the item.

| Seeds 1 to 6 | Charge left | Devices with charge that have it pinned |
| --- | --- | --- |
| the third stays | 10 minutes | two within a minute |
| the third gives way | 10 minutes | one after a minute, and two after 514 to 534 s |
| the third gives way | 5 minutes | one, when the time is up |

Nothing was lost. On this idle air at least one other device with charge had an unpinned copy, but a copy may be evicted at any time.

**Cause**, from the code. `dropThirds` in `holding/thirds.go` tells nobody, so the other holders keep the device among their fellows and ask for one holder too few.
`settleLosses` in `holding/fellows.go` forgets it after half an hour. What mended it after ten minutes here is not traced.

**Next**, neither built nor measured: a third says that it gives way, or a low device confirms each fellow before it counts on it. Only the second covers a third that gave way out of reach.

**Test.** `TestAHandoverCountsNoThirdThatGaveWay`. The case in which the third gives way is marked.
