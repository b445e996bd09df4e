# 18. After a restart `export` forgets an absent crew

**Found** by a model that checked the release from outside.

**Showed.** The export said that it lacked nothing.

**Cause.** A crew with no known item was known only from beacons, in memory.

**Fix.** Each device notes on its disk whom it has heard of, and the export's last record names its gaps.

**Tried.** Asking neighbours fails on a lone or stopped device. See [restore](../restore.md#what-an-export-lacks).

**Cost.** A small write for each new name, and every 5 minutes.

**Test.** `TestAnExportStillMissesAnAbsentCrewAfterARestart`. `export_forgets_absent_crew` failed at 41fce4a, and holds now.
