# 1326. A damaged version in an old export counted as carried

**Fixed.** **Found** by a model reading the code, as the lead that `Carried.Add` checks no digest.

**Showed** with one changed byte in an export of 41fce4a. `--since` left that version out, though no import would take it from the old file.

**Cause.** Exports of the first format have no checksums, so each record passed for intact.

**Fix.** Such a record does not count as carried. The body's digest alone would miss damage to the commit, and `--since` has no key to check that with.

**Cost.** What only such files have is carried once more.

**Test.** `TestNoDamagedVersionOfAnExportWithoutChecksumsCountsAsCarried`, which failed before.
