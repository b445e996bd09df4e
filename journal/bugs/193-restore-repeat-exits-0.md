# 193. A `restore` that exited 4 exits 0 when repeated

**Found** by a model testing the operator's tools from outside.

**Showed** on a lone owner, with the items still on one device.

**Cause.** It waited for second holders only if that run had given something back.

**Fix.** It also waits for unchanged items that have one holder.

**Cost.** Such a repeat takes 20 s.

**Test.** `restore_again.txtar` in `cmd/cairn`. It failed before the fix.
