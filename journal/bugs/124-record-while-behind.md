# 124. `keep --wait` and `export` succeed on a catalog that is behind

**Found.** A model testing the operator's tools from outside, on real processes.

**Showed.** Just after a start both exited 0 with 1 of 50 items.

**Cause.** Both ignored that the catalog was not level.

**Fix.** e7c6241 had `keep --wait` go on while a neighbour is heard, and `export` note it; the script held on it. By reading, a device that had not yet heard anybody still passed for a lone one. `keep --wait` now listens for 3 s first.

**Cost.** `keep --wait` takes 3 s on a lone device.

**Test.** No Go test covers the 3 s, which was not seen to fail. The script holds.
