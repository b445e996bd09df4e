# 411. A data folder in memory is taken for a disk

**Showed** with two devices, one on tmpfs and one on an overlay over tmpfs. A write was "saved on two devices", status had no risk, and a reboot of both lost it.

**Cause.** A sync succeeds there, and nothing looked at the file system.

**Fix.** Such a device takes no backup, third or handover. So whatever is called saved is on a real disk, and a write with none in reach is not saved (`no-room`). The device still reads, caches, relays and writes.
Switching it off is a lost disk, and it gets its items back. The risk stays in status, and the node prints it at its start.

| Other option | Against |
| --- | --- |
| Only name the risk | Built first. Nobody need read it, and the write was lost all the same. |
| Refuse to start | A router with no disk can no longer relay or cache, and a released set-up stops at its upgrade. |
| Also refuse its own writes | That is the promise to the letter. But its user could not report a gas leak, though a real disk stands by. |
| Take backups when no other device will | The pair above is that case. For a repair, it would hide that one is still needed. |

Its own writes have since come to need two disks: [bug 1202](1202-owner-in-memory-saves-on-one-disk.md).

**Limit.** Backups that it took before the upgrade count until it is switched off.

**Memory on purpose.** The lab cuts no power, so its nodes do not look. Nor do devices that tests open in their own process. Tests on real processes set `CAIRN_TRUST_MEMORY=1`, since `/tmp` is tmpfs on many systems.

**Finding it.** `statfs` names tmpfs and ramfs, and sysfs a RAM disk or a loop device's image. An overlay hides its upper file system, but the mount table names
that folder. In a container, or once a boot script has made the overlay the root, the name leads nowhere. The node then syncs one page of a scratch file, asks the
system to drop it, and looks whether it is still in memory. On ext4 under load that gave 0 false alarms in 1,000 tries.
It misses a hidden overlay over zram, and anything stacked on a RAM disk by the device mapper. zram was tested only by its name in a mock of sysfs.

**Test.** `TestADataFolderInMemoryIsARisk` has eight real mounts. `TestAWriteIsNotCalledSavedInMemoryAlone` beside it plays the story above, and `TestWhatIsCalledSavedOutlivesSwitchingOffEveryDeviceInMemory` in `internal/custody` adds thirds and repairs.
