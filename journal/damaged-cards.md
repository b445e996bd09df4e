# Bad inodes, the cache, and a folder's second sync

## A bad inode

`debugfs clri` on one body of an ext4 card stopped the node and `export`: listing the folder failed on the first name that gave `EUCLEAN`.

Passing over that name is not enough. Until `fsck` has run, it can be neither opened, removed nor renamed onto. The body that is fetched again has the
same name, so its write would fail for ever and mark the whole disk as failing. If the name is `log` or `writing.tmp`, nothing could be saved at all.

| Option | Verdict |
| --- | --- |
| Shift the time in a body's name by 1 ms | mends bodies alone |
| Resolve every name with `lstat` | an error that passes would switch the log back to a stale file |
| **A stand-in, `NAME.standin`, made when a creation fails and kept for good** | chosen: one place, below the store and the outbox, and no system call while all is well |

`TestABadInodeCostsOnlyItsFile` spoils a body, the log, the format file, the scratch file, the outbox and a queued write in turn. The release before failed all six.
Its first form failed to show the fault: other tests' processes kept the card mounted in their own namespaces, so Linux served the old inode from memory.
A second mistake was to forget the damage once its stand-in existed, which hid the loss of a whole outbox after an `export`.

## The check read the cache

A backup whose block was zeroed on the card passed every check until Linux dropped the file. The check now drops it first (`POSIX_FADV_DONTNEED`).
`O_DIRECT` would keep the cached bytes, but needs aligned buffers, and some file systems refuse it. Pending and displaced bodies were never checked, and now are.

## A second sync of the folder

The store knew that a second `fsync` of a file may save nothing, but trusted that of a folder. The fake disk could not show it, as it kept the unsynced names
for the next try. It can now give up on them, and 27 of the 66 quick crash scripts then broke a promise, such as an outdated copy coming back after a newer one was served.

| Option | Verdict |
| --- | --- |
| Stop, as PostgreSQL does | there is no log to replay the names from, and the next process trusts its own first sync |
| Confirm nothing until a reboot | one passing error would take the device out |
| Rename each file away and back | a crash in between loses the log |
| **Write each file again under its name, sync, then make and remove each name that has no file** | chosen |

The names go into `unsure-names` after a failure, since restarting the service is the first thing that anybody would try.

**A failed first sync.** If a process is killed with unsynced removals, and the first sync of the next is the one that fails, nothing knows those names. A later power cut
brought back an outdated body in 11 of 1,206 scripts, and the test at first excused that, since only `older=ok` serves it. But promise 3 has no exception for `older=ok`,
and a device that reports no damage counts as intact.

| Option | Verdict |
| --- | --- |
| Log each served version before its eviction | a write for every eviction, on every card |
| Drop outdated bodies at every start | every restart would cost `older=ok` and the bases for deltas |
| **Mark such a folder `haunted`, and drop them at its starts alone** | chosen: 0 of 1,214 scripts go back, and a sound card pays nothing |

The mark stays for good, since a start cannot tell a kill from a power cut. An outdated backup that the log has is kept.

**What is left.** Whether making and removing a name rewrites the very block that failed depends on the file system, and was not tried on a real one.

## Two older mistakes that the new scripts found

- Script 297: after a kill, the body that a new file had replaced was removed although the folder's sync had failed. A crash could then lose both.
- Script 355: a pending body found at a start counted as known to the log. Once pinned it was served at once, and a crash took the device back.
