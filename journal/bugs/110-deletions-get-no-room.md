# 110. Past the backups' share, even deletions get `no-room`

**Found** by a model testing real processes from outside.

**Showed** after repairs had taken the only neighbour past 75% of its budget: the owner could delete none of its photos.

**Cause.** A write was judged by the total that it would leave, and not by whether it adds to that.

**Fix.** The share does not apply to a write that leaves the backups no larger, or that has no body. It must still fit the budget.

**Cost.** Deletions and empty items can take a device past the share, by a commit each.

**Test.** `TestACrewPastItsShareCanDeleteAndShrinkItsWayBack` in `internal/lab/stories`, which failed before.
