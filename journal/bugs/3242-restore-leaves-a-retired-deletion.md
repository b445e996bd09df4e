# 3242. `restore` called a deleted item unchanged

**Fixed.** **Found** by a model testing the operator's tools from outside, on real processes.

**Showed** on an owner with a new card, whose deletion of the item had been retired. It exited 0, and the item stayed deleted.

**Cause.** It first gave the export's version back to the empty catalog, where the order hid it. It then took that for the version that the office had retired.

**Fix** (`cmd/cairn/restore_save.go`). Under an order, a version whose name the disk does not know is not given back. It is saved anew, on the condition that the item is absent, for which the device asks a base.

**Cost.** On a new card, an unchanged item that is retired is reported as having another version.

**Test.** `restore_retired.txtar`.
