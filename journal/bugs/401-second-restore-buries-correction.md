# 401. A second restore of a lost restored version buries a later correction

**Found** by a model testing the fixes on real processes. 8a644b8 has it too.

**Showed** when a spare restored an export, lost its disk, and restored it again beside a device that listed the first restore but lacked its bodies. A correction that another restore had made was out of reach.
Once its holder returned, all devices served the older text. The correction was displaced, so readers were told.

**Cause.** The second restore stands above the listed version, which is the first restore, and not above the exported one. That ranks it above the correction.

**At first left open.** The second restore would have to inherit the first one's rank, but that is in the lost commit, and the catalog lists only its number.

**Tried.** Ranking the second restore just above the exported version. The correction then stays on top. But if the first restore had written over a wrong edit, that edit now goes on top instead.
A fix needs the rank in the news of each restored version, which was not built.

**Fix.** [The rank is in the number](../order.md). A restore over other content is a new write, four steps or more above it. One over the same content, as the news shows, or over a deletion takes one step.

**Test.** `TestASecondRestoreOfALostOneBuriesNoCorrection` in `internal/custody` failed before. `TestASecondRestoreOfALostOneStaysAboveWhatThatWroteOver` is the other side, which the first attempt broke.
