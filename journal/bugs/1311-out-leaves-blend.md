# 1311. `get --out` can leave a blend after a power cut

**Found** by a model reading the manual and the journal (R2.18).

**Cause.** Where no new file can stand for the old, it wrote over the old from the start.

**Fix.** It first syncs a notice over the file's first bytes, then the rest, and those bytes last. A cut leaves one whole version, or a file that starts with "NOT WHOLE".

| Option | Why not |
| --- | --- |
| Refuse | It leaves the user with `>`, which empties the file when a read misses. |
| Sync a copy beside it | A closed folder is one of the cases, and a viewer would still open the blend. |

**Cost.** Two more syncs in those cases. The old content is still lost in such a cut.

**Test.** `TestAFileThatIsWrittenInPlaceIsNeverAnUnmarkedBlend` in `internal/disk` looks at the file after each write. No power was cut.
