# 1504. A cut-off holder tells of a write as displaced that its successor has replaced

**Open; a fix is left to try.** **Found** by `lab search --order`, as `needless-conflict` on seeds 71003273 and 71006093.

**Shows** when a neighbour's card fails as it takes a write, another neighbour saves that, and the item is edited again at once. The first neighbour has only the news of that edit, and no device with its commit answers it. After 10 s it tells readers of a displaced version. That ends when it meets the commit or the owner, a minute later in both seeds. Nothing is lost.

**Cause.** News shows no descent. So the holder sees what it would if a forgotten version had overtaken the write, which must then be kept and told of.

**Tried.** Dropping a pending write that news has overtaken passes both seeds. But a crash or a disk error can leave a write pending that the holder has acknowledged, and that may be a saved version's only backup. It was undone.

**Not tried,** for lack of time: keep the body, and hold its notice back for as long as this run knows that it has never acknowledged it.

**Test.** `TestSeedsOfOpenBugs` is marked for both seeds.
