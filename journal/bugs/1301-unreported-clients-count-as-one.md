# 1301. TAK clients that never report themselves replaced each other's words unseen

**Found** by the model that fixed [1297](1297-tak-guesses-what-was-seen.md), as what that left.

**Cause.** All such clients counted as one writer, on whichever device and with whichever certificate.

**Fix.** They are told apart by all that the server has. A word keeps a code of the name in its client's certificate. A client without one runs on its device, so it is another than those of other devices, and than a program that uses the API.

**Left, and the protocol allows no fix,** for two on one device without TLS, or with one package. Take a program that connects for each event and reads nothing, and says "GAS" and then "CLEAR". Take two such programs that say one each. The server gets the same bytes from the same address. The first needs "CLEAR" to replace "GAS", or no sensor could ever update or cancel its own word, and each update would take a further item for good. So the second gets the same. Likewise, an old event of such a client that comes after it was sent the picture cannot be told from a slow clock.

A word of a client that has reported itself is never replaced in this way. Nor is any by an event that has waited for over 5 s and comes at the start of its connection.

**Cost.** 6 bytes of type over TLS. A program that reads nothing now disputes the word of one on another device.

**Test.** `TestProgramsOnTwoDevicesAreToldApart` and `TestClientsWithoutReportsAreToldApartByTheirCertificates` in `internal/tak`. `TestTwoClientsWithoutReportsAreToldApart` is marked for what is left. `TestAProgramThatConnectsForEachEventDisputesNothing` sends the same, and needs the opposite. Its first word used to come from another device, which asked for this bug.

**Closed** by [named words](../tak-named-words.md). "No fix" held only while the feed had to raise no dispute. Both words now stay, the later is shown, and a device keeps 8 of them. The tests are in `feeds_test.go`, and the mark is gone.
