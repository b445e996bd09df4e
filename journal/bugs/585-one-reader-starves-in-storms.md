# 585. In `storms`, one device still starves on new seeds

**Open.** Found by the checker's rule `starved`, in whole runs of `cairn lab sim storms --seed N`. [311](311-stragglers-starve-in-storms.md) had the same symptom, and its fix was judged on one seed.

| Seed | Breaches at d3c70b5 | At c4b9392 | Device of the first ones |
| --- | --- | --- | --- |
| 7101 | 4 | 15 | 227, in both |
| 7102 | 1 | 0 | 224 |
| 7103 | 0 | 2 | 291 |

Only the first seven of the 15 were read. Each is 30 to 168 missed reads in a row, with a holder one good hop away.

**Cause:** not traced. On seed 7101 the same device starves on the same four items in both builds, which points to where it stands and not to chance. Three seeds do not show whether the later build is worse.

**Test.** `TestTheHardCasesAtFullSize`, with `-large`, marked.
