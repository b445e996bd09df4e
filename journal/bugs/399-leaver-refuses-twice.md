# 399. Beside a leaver that is past its share, a repair takes 62 s

**Found** by a model testing the fixes on real processes.

**Showed** when the only neighbour had been called safe, and had backups of 74% of its budget. The fix of bug 368 caused it.

**Cause.** The device refused once as a leaver and once for its share, and each refusal sent the repair elsewhere for 30 s.

**Fix.** The first refusal counts for both.

**Cost.** None was measured.

**Test.** `TestATwinThatIsPastItsShareMakesARepairWaitOnlyOnce` in `internal/custody` failed before the fix. On real processes the repair takes 32 s again.
