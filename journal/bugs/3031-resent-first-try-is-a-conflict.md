# 3031. Just after a lost disk, a resent first try is saved as a conflict

**Open.** Nothing is lost, and readers are told. **Found** by a model that played the fault scripts against the release. At 8756eff2 the write got `superseded`.

**Shows** in `repeat_at_start_skips_list`, for one owner of four in the last run. It is the case of [bug 2320](2320-resent-try-on-top-for-seconds.md), which has the details.

**Cause,** from reading. The write does not wait for the names of the item's earlier writes, which its backup has.

**Not tried,** since bugs that lose data or give a wrong answer came first. Such a write could wait for those names while a holder is in reach.

**Test.** `TestAnOwnerOnANewDiskKnowsAResentFirstTryAtOnceBesideItsBackup` is marked as expected to fail.
