# 3125, 3126. OpenWrt's service started without its disk, and was killed at a reboot

**Fixed**, but never run on OpenWrt. **Found** by a model testing the packages from outside: 3125 with stand-ins for OpenWrt's functions, and 3126 by reading.

**Showed.** With its stick unmounted, the service made a new folder on the flash. A victim that was queued there was later hidden beneath the mount.

**Cause.** `mkdir -p` at every start. Also, OpenWrt's `rc.common` links a service into the shutdown only if it has `STOP`, and a reload whose `start_service` returns early leaves procd with no instance, as a failing `chmod` on a read-only card made it do.

**Fix** (`packaging/openwrt/cairn.init`). The first start notes the data folder's mount point beside the identity. A later start refuses if that differs, and a mount triggers another. The service has `STOP`, waits for its process to end, and goes on if only the folder's rights cannot be set.

**Rejected**, on paper. Refusing whenever the folder is missing would also refuse a new, empty stick, which is the ordinary way back from a lost disk.

**Test.** `TestOpenWrtsServiceWaitsForItsDisk`. The wait at a stop was checked only against `rc.common`'s text.
