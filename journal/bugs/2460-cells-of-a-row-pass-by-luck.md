# 2460. The check of a row's cells passes by its seed

**Open; a gap in the tests.** **Found** by [the outside check](../growth-round-outside-check.md#changed-tests), in a second reading of 514835e6.

`TestARowOnAMeshConvergesAfterASplitAndALostDisk` demanded that the first device's cell has 5 to 8 members. That fails on today's code, where it has 3. The story now demands that no cell has over 8, and that 15 of the 20 devices are in cells of over 4.
That is stricter above and looser below.

The story does not follow `-first`, so CI plays one draw. We gave it seeds 1 to 12. The old form fails on 1, 3 and 12, and the new one on 3 and 6, where 7 devices are in cells of 3 or 4. So the next change that redraws it may fail it again.
The rest of the story, which is about the promises, passed on all twelve, and no cell had over 8.

**Not tried.** Demand only what the overlay is built to do, and play that on every seed.
