# 1942. The checker missed a body that was kept under a new number

**Fixed, in the checker.** Nothing was lost. **Found** by `lab search --order` on seed 19430301, as `erased-unnamed`.

**Shows** with tables of three rows, when a dozen writes of one item have waited out a pause. The owner ruled that a write must not erase the version below it, and later signed that version again. Its bytes are set aside on both holders, under the new number.

**Fix.** The rule looked on the disks only for the old number. It now looks for any version of the same write.

**Tests.** `TestAVersionThatWasNotNamedMayBeKeptUnderANewNumber` failed without the change, and demands the finding if the bytes are another write's. The seed is in `TestSeedsThatOnceFailed`.
