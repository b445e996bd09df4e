# 1504. A cut-off holder tells of a write as displaced that its successor has replaced

**Fixed, unless that neighbour restarts.** **Found** by `lab search --order`, as `needless-conflict` on seeds 71003273 and 71006093.

**Shows** when a neighbour's card fails as it takes a write, another neighbour saves that, and the item is edited again at once. The first neighbour has only the news of that edit, and no device with its commit answers it. After 10 s it tells readers of a displaced version. That ends when it meets the commit or the owner, a minute later in both seeds. Nothing is lost.

**Cause.** News shows no descent. So the holder sees what it would if a forgotten version had overtaken the write, which must then be kept and told of.

**Tried.** Dropping a pending write that news has overtaken passes both seeds. But a crash or a disk error can leave a write pending that the holder has acknowledged, and that may be a saved version's only backup. It was undone.

**Fix** (`resume` in `holding/intake.go`). A run knows which writes it has taken and never confirmed. Nobody counts on those, so one that news has overtaken is kept unjudged, like a backup that is handed over: readers are told only once a commit or the owner shows that it is displaced.

**Left.** After a restart the neighbour cannot tell whether it had confirmed the write, and tells of it as before.

**Cost.** None on the air. If such a write was displaced after all, and its owner and keeper are both lost, readers learn of it only when the higher version's commit comes.

**Test.** `TestAWriteThatWasRefusedIsNotToldOfOnNewsAlone` failed before. Both seeds had been drawn anew, and passed already. They are no longer marked.
