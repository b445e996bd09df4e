# 202. A handover skips a backup that only news has outranked

**Found.** A model testing the handover's fix from outside, on real processes.

**Showed.** The only holder of a record that its wiped owner had written over was called safe, and nobody was ever told of the record.

**Cause.** Only current and displaced bodies were listed.

**Fix.** Every pinned body is. The taker sets such a one aside, and holds the notice to readers back until the list of writes shows that it was unseen, or for 30 minutes.

**Cost.** Its taker could call it displaced after an ordinary edit, which became 222.

**Test.** `TestAHandoverCoversABackupThatOnlyNewsHasOutranked` in `internal/custody`. It failed before the fix, and the script now holds.
