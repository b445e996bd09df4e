# An outside check of the mesh

A model that had written none of `--mesh` checked the five promises over it, at 7feb0e2c. An island was all that IP could reach.
It found two wrong answers: [bug 1760](bugs/1760-old-disks-meet-before-the-mesh.md), which is fixed, and [bug 1761](bugs/1761-crews-with-the-same-ipv4-addresses.md), which takes duplicate addresses. No saved write was lost.

## Method

Real nodes ran in network namespaces on one bridge, whose filter made the splits and the losses. A recorder that shares no code with Cairn kept each request, answer and fault.
Each device overwrote, edited and deleted three items of 60 to 900,000 bytes, and read everybody's about four times a second. Half of the reads had no floor. The announcer was found by counting multicasts.

| Promise | The checker demands |
| --- | --- |
| Saved | No refused write appears, and nothing is saved by a device that is alone |
| Whole | Each read is one body that was written to that item, the only one of its number, with a right age |
| Never backwards | No read is below its floor, or below what that disk has served. After a start on an old or empty disk, none without a floor is below what a running device of the island had then |
| Converged | No read is outdated after 60 s in one island with a running device that saved or served a newer version |
| Survives | At the end, two or three devices are asked for every saved item. One at least must give it, and none an older write |

Five errors were planted in a record, and the checker found each.

## Results

A soak lasts five and a half minutes. It has three splits, and two merges, the first just as the announcer is killed. It also has two pauses, one of them the announcer's, a crash, an old disk, and last the announcer's disk wiped or put back.

| Played | Saved | Reads | Latest outdated answer after a merge | Result |
| --- | --- | --- | --- | --- |
| Soak: 12 devices in named crews, both families, 2% loss | 353 | 14,851 | 8.9 s | Held |
| Soak: 18, IPv4, 4 Mbit/s to each | 553 | 21,824 | 8.1 s | Held |
| Soak: 9, with seeds and no multicast, 5% loss | 249 | 11,303 | 7.0 s | Held |
| Soak: 8, link-local IPv6, 10% loss | 211 | 9,922 | 9.1 s | Held |
| 16 quick restarts of one to four old disks of six, with and without the announcer | 40 | 8,980 | | Held |
| 12 such starts after 8 s off | 32 | 7,247 | | **Two failed: bug 1760** |

The rest ran with the fix. The merges are of two crews of three, once each.

| Played | Saved | Reads | Latest outdated answer after a merge | Result |
| --- | --- | --- | --- | --- |
| 12 starts after 8 s off, nine of them of several disks without the announcer | 32 | 10,305 | | Held |
| Soak: 10 in named crews, 5% loss | 274 | 11,756 | 3.9 s | Held |
| One crew has only IPv6, and the announcer only IPv4 | 45 | 1,668 | 4.1 s | Held |
| The crews have different IPv4 subnets | 43 | 1,674 | 1.5 s | Held |
| Every device has taken another's IPv4 address | 39 | 1,668 | 4.3 s | Held |
| Only one pair reaches across | 45 | 1,652 | 6.7 s | Held |
| Both seeds are dead, and one crew has restarted | 33 | 1,199 | none | Held |
| One IPv4 address is in both crews | 40 | 1,648 | 17.1 s | Held |
| All three are | 42 | 1,461 | 83 s, when the run ended | **Failed: bug 1761** |
| Packets of over 1,280 bytes are dropped | 42 | 1,536 | 2.3 s | Held, with needless refusals: [bug 1762](bugs/1762-a-small-mtu-passes-for-a-slow-mesh.md) |

The wrong guess was that a quick restart is the hard case. A device is more exposed once its neighbours have forgotten it.

## Not played

The kernel had no `netem`, so there was no delay, and the bridge had no shared airtime and no hops. Not played either: more than 18 devices, a saturated network, power cuts, keyed or queued writes, and links beside a mesh.
The checker saw only answers. It did not look for the second copy on a disk at each save, for erased bytes, or at the budget.
