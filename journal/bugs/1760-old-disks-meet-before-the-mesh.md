# 1760. Old disks meet each other before they meet the mesh

**Fixed.** A wrong answer, **found** by [an outside check](../outside-check-of-mesh.md) on six real nodes.

Two or three devices had been off for 8 s, and started on old disks just as the chooser was killed. The others need 3.5 to 7.5 s to give a chooser up and announce themselves. Meanwhile the starting devices found each other, and got level with each other.
From 4.5 s to 6.2 s after the start they gave an outdated version to readers without a floor, though IP reached its running owner throughout. That happened in 2 of 3 trials, with 107 such answers.

After a restart with no time off it did not show, probably since the former neighbours still send frames to the address.

**Fix.** The core assumed that it hears its neighbours at once. It is now told how long its radio may search, which is 12.5 s for a mesh. A start that no level device has answered greets on for that long after its first echo.
`TestStartsThatFindOnlyEachOtherWaitForTheRestOfAMesh` fails without that. On real nodes, 0 of 9 trials then failed, and in seven of them the rest came only after 6.5 s.

**Cost.** When a whole mesh island starts at once, its first reads and writes wait about 13 s, and not 2. A start beside a running device still takes 2 s.

**What stays.** A device that finds nobody within 2 s answers `min=0` from its old disk, as the promise allows. Over a mesh that lasted up to 7.5 s after the start, while IP reached the owner.
