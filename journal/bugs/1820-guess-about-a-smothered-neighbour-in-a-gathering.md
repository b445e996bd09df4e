# 1820. A guess about a smothered neighbour puts a few devices of a gathering in doubt

**Open.** **Found** by the long test `TestNewsKeepsUpBesideBulkSenders/a_gathering`, which fails at e9eac321 with 11 device-seconds of doubt among 320 devices. It passed on an earlier build with [claims](../claims.md). The change that redrew it was not looked for.

**Cause.** Two devices first heard a close neighbour at 44 s, and seldom after that. It had news that they lacked. At 65 s they took it to be smothered, and so to have been there for up to 32 s before its first frame.
That rule is older than claims. It is a device's own guess, so no claim was ripe, and the doubt did not spread. No old copy is served by it.

The test was not changed, and the guess was not weakened: it is what covers a neighbour that has truly been drowned all along.
