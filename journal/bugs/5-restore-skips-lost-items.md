# 5. With owner and backup lost, `restore` restores nothing and exits 0

**Found** by a model that checked the release from outside.

**Showed.** The items stayed unreadable after a restore that reported success.

**Cause.** An item that was still in the catalog counted as existing, though no device held it.

**Fix.** `unpack` keeps each commit, and `restore` gives the device the signed version back.

**Tried.** Writing it anew needed three exceptions in custody. See [restore](../restore.md).

**Cost.** Exports rose to format 2.

**Test.** `TestItemsAreRestoredAfterTheLossOfOwnerAndBackup`. `restore_skips_lost_items` failed at 41fce4a, and holds now.
