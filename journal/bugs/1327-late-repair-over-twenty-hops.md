# 1327. A backup's lost disk twenty hops away is repaired after more than a minute

**Fixed. Found** by the checker, once [this story ended in it](1134-stories-without-the-checker.md).

**Showed** in the simulator. A backup's folder is put back at the far end of a chain of 21 devices. With `-first 3` and `5` the owner was the only holder for 84 and 88 s. Seeds 1, 2 and 4 passed. Nothing was lost, but the owner's disk was the only one for that long.

**Causes.** A beacon has word of two devices, and that of a restart waited its turn at every hop: 26 to 124 s in all. The owner then waited the whole 30 s for an answer.

**Fix.** Word of a restart goes ahead of all but that of losses, for three beacons or until another has told the same neighbours. The wait ends once that word is a minute old, but lasts at least 15 s. Ages are rounded up at each hop, so word from afar seems older than it is.

| From the restart to the new backup | Seeds that need a repair | Time, s |
| --- | --- | --- |
| before | 13 | 56 to 154 |
| the word goes first | 19 | 52 to 67 |
| and the shorter wait | 38 | 37 to 56 |

**Cost.** Other word of devices waits behind that of restarts. A far partner that answers only after 15 s gets a surplus backup. Each hop still takes about 1.5 s, so an island of about 30 hops would be late.

**Test.** `TestARollbackTooFarAwayForAnAuditIsRepaired` is no longer marked, and requires the repair within the minute.
