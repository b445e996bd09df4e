# 1026. After a `get --out` that failed, `put` erases the edit that it did not deliver

**Found** by a model testing the commands from outside.

**Showed** with a full stick: the old file stayed, and its user put that over a colleague's lines.

**Cause.** The floor stood for what was seen, and rises as soon as an answer comes. `cairn board` and `get --preview` raise it too.

**Fix.** What was shown is kept in a folder of its own, and rises only once the whole body has been delivered, or a write is saved. Until a user has that, their floor stands for it, and is copied there before it rises. So the guard holds across the upgrade.

**A first attempt** copied all floors at once, which was slow for 2,000 and failed on a nearly full card.

**Cost.** One more small file and sync for each version that `get` delivers.

**Test.** `seen.txtar` in `cmd/cairn`.
