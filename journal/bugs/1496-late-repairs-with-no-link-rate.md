# 1496. Repairs over a very slow link with no `--link-rate` miss their minute

**Fixed.** **Found** by a model that put back a case which had been left out of [bug 1448](1448-repairs-jam-a-slow-link.md)'s story. It is simulated, and was not tried on real nodes.

**Shows** when a base must send 140 notes again over 19.2 kbit/s, which takes about three quarters of what the link carries in a minute. On each of 20 seeds, 4 to 19 of them got their second holder up to 5 s late. With `--link-rate` none does.

**Cause.** A link that had shown no limit was taken to be as quick as the radio, so 180 repairs began at once. Their handshakes waited for so long that they were repeated, which cost about 15 s.

**Fix** (`holding/spread.go`). Such a link begins with 24 places for repairs, and gains one with each that succeeds. The link itself is unchanged. Fixed numbers showed the cause: with 24 or 50 places none of 8 seeds was late, and with 100 places seven were.

**Cost.** A fast link takes about three rounds of handshakes to reach its 180 places.

**Tests.** The last case of `TestABaseRepairsManyNotesOverASlowLinkAndSavesMeanwhile` has lost its mark, and passes on 30 seeds. `TestNotesOutliveBothEndsOfASlowLinkWithNoRate` also loses the base when its minute is over, and failed before on 4 seeds of 4.
