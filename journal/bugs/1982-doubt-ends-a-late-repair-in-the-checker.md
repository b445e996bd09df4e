# 1982. The checker takes a sole holder's doubt for the end of a repair

**Open, in the checker.** No wrong answer is served. **Found** by `TestAWipedOwnerInDoubtServesNoneOfItsEarlierItems`, whose staged `late-repair` goes uncounted on seeds 6, 7, 12, 14 and 19 of the first 20.

**Cause.** `soleHolder` ends the period at the end of the survivor's span. A span also ends when the same pinned bytes only change state, as when they are withheld in doubt. On seed 6 the backup withholds the edit at 121 s, and the repair is due at 130 s. The edit stays on one device to the end, but the checker stops counting after 50 s of contact. So it can miss a late repair in any run in which the survivor comes to doubt.

**Fix, not yet made.** Follow the survivor's spans for as long as they keep the same version pinned. Other runs may then show late repairs that are hidden now.

**Test.** That story and `TestAnOwnerInDoubtServesNoEarlierItemUntilItHasItsHoldersNews`, which shows the same on seed 14, are marked for this count alone. Their checks of the served version are not marked.
