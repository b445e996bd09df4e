# 128. Losing the log forgets a revocation

**Found.** A model testing the operator's tools from outside, on real processes.

**Showed.** The revoked device then backed up and read a new record.

**Cause.** The list was only a note in the log.

**Fix.** It is also in a file `revoked-COUNT`. A start takes the longer of the two, and writes the other again.

**Test.** `TestARevocationOutlivesTheLossOfAnyOneFile` in `internal/revoke`. It failed before the fix, and the script that first showed the bug now holds.
