# 1981. On a starved machine, the black box ended with devices out of step

**Open, not traced, and not reproduced.** **Found** by playing the black box at 6ce85499 beside other work, at a load of 300 to 480 on 32 cores. It passed on all seeds a few minutes later at a load of under 60, at 51cc1ace.

Many rules broke, as they must when polls take 3 s. But some broke at the end, after the calm. On two seeds of three, one device served own versions, one or two in all, that no other device listed, over 100 s after their writes. On all three, owners lacked items and versions had one holder.
The lab's radio may simply have been too late to carry their frames, and the machine was as loaded in the calm. The records were not kept, and the release before was not played under that load.

**Next.** Play seeds 1 and 2 under load with `-out`, end the load before the calm, and see whether such a device comes back.

**A second sign.** At ea3e8ef9, compilers beside the black box stalled it for about 7 s. Besides rules of timing, the drill then broke `place-not-kept`: a write that was to keep an item's place was served with one, where the plan expected none. Whether the plan or the device was wrong about the version before it was not traced.
