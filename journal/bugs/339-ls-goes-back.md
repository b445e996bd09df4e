# 339. `cairn ls` shows a version below the user's floor

**Found** by a model testing the commands from outside.

**Showed** on a device that had been cut off. It listed an old version as here, and a record that the user had read as deleted.

**Cause.** Only reads and the page's lists asked the floors.

**Fix.** `ls` leaves such an entry out, names it, and says that the catalog is behind. The Go client's `List` and `watch` still give the device's own catalog, which `restore` and others need.

**Cost.** One look at the floors' folder for each item.

**Test.** `ls_floors.txtar` in `cmd/cairn`, which failed before.
