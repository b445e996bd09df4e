# 329. Restore signs a wrong place from a damaged `index.json`

**Found** by a model testing the fixes on real processes.

**Showed** after one bit of an unpacked export's index was flipped. Restore exited 0, and readers got a signed place 11 km off.

**Cause.** From reading the code: `Signed` sees that the entry and its commit disagree, but restore then signs the index's fields anew without a word.

**Fix.** Not tried.

**Test.** None yet: it was found too late to write one.
