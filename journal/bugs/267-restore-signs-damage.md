# 267. `restore` signs a damaged export's wrong place as a new version

**Found** by a model testing the operator's tools from outside.

**Showed** after one flipped bit, as a record 2.9 km off, validly signed.

**Cause.** No checksum covered a commit, and its signature cannot be checked without the incident's key. The device refused the version, and the command then saved it anew as unknown.

**Fix.** Each record of an export has a CRC, so `unpack` needs no key to see damage. For older exports, a device refuses a write that brings back a commit with a bad signature, and `restore` names it.
That leaves an export of format 1 from another incident, or with damage in a key, which only `unpack --incident` can check.

**Cost.** Four bytes a record.

**Test.** `TestUnpackingNeedsNoKeyToNoticeAnyFlippedBit` in `internal/archive` and `TestAVersionThatWasDamagedInAnExportIsNotSignedAnew` in `internal/api`. Both failed before.
