# 1612. One Wi-Fi scan made a device mute

**Fixed.** **Found** by a model, on Linux 6.12 with simulated radios. The project's own test booted 6.1, and never scanned.

**Cause.** After a scan, mac80211 does not wake its queue of multicast, so a frame stays until another follows. The driver sent no other until that one had left. Only another program's packet ended that, and an idle Linux sends one an hour.

**Fix.** The wait for a frame ends after 500 ms, whatever holds it, and the next goes out on a new socket.

| Option, on paper | Verdict |
| --- | --- |
| Subtract the stuck bytes on the same socket | The count cannot say which frame has left, so under load two would stay in the kernel for good. The socket's buffer could also fill, and block the write |
| **A new socket** | The held frame is charged to the old one |
| A fixed 500 ms | At 250 kbit/s, 20 rivals make a fair wait of a second, and frames would pile up in the kernel. So the wait doubles to 3 s while frames go on being held |

Status still names a stall after 3 s. A `wpa_supplicant` that holds the interface dormant was blamed on the join, since only the link's mode was read. Now its state is.

**Test.** The steps `scan` and `supplicant` of `TestAHandheldRejoinsByItself`, which now boots 6.12, and `TestHeldFramesAreFollowedEverMoreSlowlyUntilOneIsReleased`.
