# 401. A second restore of a lost restored version buries a later correction

**Found** by a model testing the fixes on real processes. 8a644b8 has it too.

**Showed** when a spare restored an export, lost its disk, and restored it again beside a device that listed the first restore but lacked its bodies. A correction that another restore had made was out of reach.
Once its holder returned, all devices served the older text. The correction was displaced, so readers were told.

**Cause.** The second restore stands above the listed version, which is the first restore, and not above the exported one. That ranks it above the correction.

**Fix.** **Open**, and none was tried. A restore of a restored version would have to inherit its rank.

**Test.** None yet.
