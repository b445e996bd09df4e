# 411. A data folder in memory is taken for a disk

**Showed** with two devices, one on tmpfs and one on an overlay over tmpfs. A write was "saved on two devices", status had no risk, and a reboot of both lost it.

**Cause.** A sync succeeds there, and nothing looked at the file system.

| Option | Against |
| --- | --- |
| Refuse to start | A router with no disk can no longer relay or cache, and a released set-up stops at its upgrade. The lab and the tests would need a switch wherever `/tmp` is tmpfs. |
| Run, but confirm no write and take no backup | The same for the lab. A crew of such devices could share nothing. |
| Take backups only when no other device will | It changes the choice of holders, and does nothing for the pair above. Not built. |
| **Name it as a risk** | Somebody must read it. |

Switching such a device off is a lost disk, and Cairn outlives one at a time. What was missing is that nobody could know. The risk is in status, and so on the page
and in `/metrics`; the node prints it at its start, and so does an import into a stopped device. The write is still called saved, which `docs/limits.md` says.

**Finding it.** `statfs` names tmpfs and ramfs, and sysfs a RAM disk or a loop device's image. An overlay hides its upper file system, but the mount table names
that folder. In a container, or once a boot script has made the overlay the root, the name leads nowhere. The node then syncs one page of a scratch file, asks the
system to drop it, and looks whether it is still in memory. On ext4 under load that gave 0 false alarms in 1,000 tries.
It misses a hidden overlay over zram, and anything stacked on a RAM disk by the device mapper. zram was tested only by its name in a mock of sysfs.

**Test.** `TestADataFolderInMemoryIsARisk` has eight real mounts.
