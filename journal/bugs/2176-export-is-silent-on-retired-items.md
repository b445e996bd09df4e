# 2176: an export said nothing of the retired items that it lacked

**Found** by an outside check. A base on an empty disk, with its mate away, exported 3 versions of 44 and gave no warning.

**Fix.** After an order, every device but a whole base says so, and notes it in the file. `TestRetire` has it.
