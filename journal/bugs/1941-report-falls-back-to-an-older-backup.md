# 1941. On a full card, a node's report went back to an older backup

**Fixed, in the node's report.** Nothing was lost. **Found** by `lab search --order` on seed 18300145, as `let-go-early`.

**Shows** when a card fills just as a backup is pinned. The new version stays pending on the card, where every start pins it, and the older one is pinned again. The node then tries to release the older one, and the card refuses that too.
For 11 s the node reported the older version, though the new one was synced on its card throughout. We followed the card's files at every step.

**Cause.** `asOnDisk` has two corrections: a pin that is not yet synced is no pin, and a pin that is still pending on the card stays one. It made only the first if both applied. Since [1506](1506-pin-and-file-name-disagree.md) an undone release meets the first.

**Fix.** It makes both. The checker is unchanged.

**Test.** The seed is in `TestSeedsThatOnceFailed`, and failed without the change. It has no story, so a change to the node may redraw it.
