# 3421. `--mesh` and `--lan` did not start on the emulated ARM

**Fixed.** **Found** by a model running the release's programs under QEMU.

**Cause.** Their socket asked for `SO_TIMESTAMPNS` and `IP_MULTICAST_ALL`, which QEMU's user mode does not pass on. So neither had ever run on 32-bit ARM.

**Fix** (`discovery/socket.go`). It asks for `SO_TIMESTAMP`, as the radio's socket does. Microseconds are enough for a frame's wait. That alone was not enough, so it also joins the one IPv4 group that it needs.

**Test.** `TestAMeshAndALANWorkOn32BitARM`.
