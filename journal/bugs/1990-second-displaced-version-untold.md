# 1990. Readers are told of one displaced version, and not of a higher one

**Open, and not traced.** **Found** by the black box's `TestPromises` on seed 2, at 974a37d3 on a quiet machine, as `displaced-untold`. The same seed passed at 51cc1ace, and three runs on a busy machine did not break that rule, so it depends on timing.

At the end, reads of item 2103 gave the top version, flagged as a conflict with version 1887436820614800. But three devices held version 1887436867846644 as displaced, and the 84 findings say that readers were not told of it.
No version was lost. Whether the device or the rule is wrong, and whether it is new, is not known.

**Test.** None of its own. `TestPromises` is not marked for it, so it can fail.
