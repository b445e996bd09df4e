# 2275: an edit can displace its retired parent

**Open, and not one of retirement.** It is a needless conflict, and loses nothing. **Found** by `cairn lab search --retire --first 33816 --seeds 1` at c75b3ccb, as `not-erased`. It fails at 68afbae6 too, and so does seed 31895 there, in the same way.

An owner had lost its disk, got a version back, and had a queued write waiting while an order retired that version. The write was saved after the order. Four devices then kept the retired version as displaced, so the item's later deletion did not erase it.

The order has no part in it. The write's base was a number that `Tip` had given for an earlier write, which still waited and was lost in a crash. After the restart no receipt showed that this number also stood for the saved version, so the write went beside that.

`cairn displaced` discards it. **No test.**
