# 2412. The last handheld uses a base only once those that have handed over are off

**Open.** The flag is true, but the state is needless. **Found** in step 5 of the runbook's rehearsal.

**What happens.** `ada` and `bo` hand over to `cy`, and stay on. `cy` then shows `only-copy` for three versions, and still did after 135 s. That is right: their other holders have said that they are going, and the bases have only copies, on which nobody counts.

**Cause.** Far ends stand in for neighbours only on a device that has no neighbour at all (`savesOverLinks`). Neighbours that are leaving take no backup, but they keep `cy` from asking a base.

In a second run, `ada` and `bo` were switched off. Within 20 s a base had pinned all three versions, and the count was 0. With a second handheld that stays, the state should not arise.

**Left.** A device could use its links while none of its neighbours stays. That changes where backups go, so it needs the full search.
