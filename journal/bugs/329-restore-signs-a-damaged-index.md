# 329. Restore signs a wrong place from a damaged `index.json`

**Found** by a model testing the fixes on real processes.

**Showed** after one bit of an unpacked export's index was flipped. Restore exited 0, and readers got a signed place 11 km off.

**Cause.** `Signed` sees that the entry and its commit disagree, but restore then signs the index's fields anew without a word.

**Fix.** An entry must be just what `unpack` makes of its commit and age. Any other is named and left out, deletions too, and the exit code is 1.

**Cost.** The index cannot be edited by hand.

**Test.** `restore_changed.txtar` in `cmd/cairn`, which failed before.
