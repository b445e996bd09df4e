# 368. A device that was called safe takes repairs beside one that stays

**Found** by a model testing the operator's tools on real processes.

**Showed** in 3 runs of 3. An owner of 50 items of 200 KB loses its backup, beside a device that has handed over and one that stays. After about 35 s the repair goes to the leaver. A second repair within 5 minutes does so too.

**Cause.** By reading, `lastResort` in `custody/intake.go` takes its own earlier refusal of the sender for a refusal by all others, and `choose` ignores who is leaving.

**Fix.** **Open**, and none was tried.

**Test.** None yet.
