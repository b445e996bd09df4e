# 51. Any enrolled device can erase a displaced version, or release a backup

**Found.** A model reading the code.

**Showed.** In tests, one verdict in the owner's name released a backup or erased a displaced body, and a discard on a bystander erased it everywhere.

**Cause.** Verdicts and notices carried only the sender's ID, which anybody with the radio key can choose.

**Fix.** An answer with a verdict that can cost a body is signed, together with its token and the claims that it answers. A notice of a discard now only stops readers being told. A holder of such a body asks the owner, and erases it once that has signed that a person discarded it there.

**Cost.** About 170 bytes more in such an answer. To free a displaced version's room everywhere, it must be discarded on its owner, or on each holder.

**Test.** `TestOnlyTheOwnerReleasesABackup`, `TestAForgedVerdictErasesNoDisplacedVersion` and `TestOnlyTheOwnersDiscardErasesABodyElsewhere` in `internal/custody`. Each failed with its check taken out. A story had asserted that any device erases everywhere.
