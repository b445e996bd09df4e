# 6. The check of backups reads Linux's cache, not the card

**Found** by a model that checked the release from outside.

**Showed.** A backup whose block was zeroed on the card passed every check.

**Cause.** The file was read through the page cache.

**Fix.** The check drops the file from the cache first, and covers pending and displaced bodies too.

**Tried.** `O_DIRECT` needs aligned buffers, and some file systems refuse it. See [damaged cards](../damaged-cards.md).

**Cost.** Each check reads the card.

**Test.** `TestABackupIsCheckedOnTheCardAndNotInMemory`. `check_reads_memory` failed at 41fce4a, and holds now.
