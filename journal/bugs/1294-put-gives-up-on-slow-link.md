# 1294. `put` gave up on a slow link that was carrying its body

**Fixed on Linux.** **Found** by a model testing the clients from outside. 200 KB over 64 kbit/s ended as unconfirmed, where curl saved them in 29 s.

**Cause.** A body counted as gone once it was in the system's buffer, so the device seemed silent while that drained. HTTP/2 also took the whole body in one read.

**Fix.** A body goes in steps of 16 KB, and the system keeps no more than one of them unsent. The tester's write is now saved. Other systems lack the option in our client, as they lack its limit on resending.

**Cost.** More system calls for a large body. That was not measured.

**Test.** `TestAWriteGoesOnWhileASlowLinkCarriesIt` fails without the option.
