# 425. Another program's upload keeps a device from saving

**Found** at d3c70b5, on an interface of 2 Mbit/s with Linux's default queue.

**Showed** as a write of 50 KB that was unconfirmed after 22 s, beside one TCP stream.

**Cause.** The driver gives the kernel one frame at a time, so that it can count the rest. Each of those then waited behind the other program's whole queue.

**Fix.** The socket has priority 6, the highest that needs no privilege. `pfifo_fast` sends such packets first, and queues that go by flow were fair already.
A DSCP mark was the other way. It would also move frames to a Wi-Fi class with a shorter backoff, and so to more collisions than the radio model has. Neither was tried on a real radio.

**With it**, the route's part of bug 430. An interface without its multicast route drops what comes in, and status took that for a firewall. Linux counts those packets apart, and they are now left out.

**Test.** `TestAWriteDoesNotWaitBehindAnotherProgramsPackets` and `TestALostRouteIsNotBlamedOnAFirewall` in `internal/fieldtest`. Both failed before.
