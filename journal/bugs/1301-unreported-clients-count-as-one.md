# 1301. TAK clients that never report themselves replace each other's words unseen

**Open, and the protocol allows no fix.** It is what [1297](1297-tak-guesses-what-was-seen.md) leaves.

**Proof.** Take a program that connects for each event and reads nothing, and says "GAS" and then "CLEAR". Take two such programs on one host that say one each. The server gets the same bytes from the same address. The first needs "CLEAR" to replace "GAS", or no sensor could ever update or cancel its own word, and each update would take a further item for good. So the second gets the same. Likewise, an old event of such a client that comes after it was sent the picture cannot be told from a slow clock.

**What holds.** A word of a client that has reported itself is never replaced in this way. Nor is any by an event that has waited for over 5 s and comes at the start of its connection.

**Test.** `TestTwoClientsWithoutReportsAreToldApart` in `internal/tak` is marked. `TestAProgramThatConnectsForEachEventDisputesNothing` sends the same, and needs the opposite.
