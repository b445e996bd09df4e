# 3247. A revoked device passed for its own replacement

**Fixed.** **Found** by a model testing the operator's tools from outside, on real processes.

**Showed** after a link had been down for 80 s while a device was revoked. The fleet called that device `well` for good, and every later revocation exited 2, for a spare that did not exist.

**Cause.** Relayed word of the name that was dated 55 s after this device got the list counted as proof of a new key.

**Fix** (`core/revocation.go`). The list goes out by the way that such word comes. So the 55 s count from when the first word came.

**Cost.** A spare that is no neighbour, and has written nothing, shows as `revoked` for the first minute in which it is heard of.

**Test.** `TestLateWordOfARevokedDeviceShowsNoReplacement`.
