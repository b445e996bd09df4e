# 1247. Stalled reads never gave way to other requests

**Fixed.** **Found** by a model testing the clients from outside.

**Showed** as 503 `channel-busy` for an own item on idle air, while one client had 1,600 reads open and took none of their bodies.

**Cause.** Reads took their places without the watch for stalls that all other requests have. A read also counted as waiting for the radio while it sent its body.

**Fix.** Reads go through the same limit as the rest, and leave the 1,024 that wait as soon as the device has answered.

**Cost.** Not measured: a few more locks and allocations in each read. 1,536 stalled reads of 100 KB still hold about 190 MB, for up to 30 s.
A tester saw 425 MB 95 s after 1,600 stalled large reads. That is no leak: in one run with a body of 8 MB, the peak was 372 MB, all connections were closed after 80 s, and the node took 24 MB after 100 s.

**Test.** `TestStalledReadsGiveWayToOthers` in `internal/api` fails without it. The first script and its control now pass.
