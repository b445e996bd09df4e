# 2171: an owner with an empty disk "created" an item that was retired

**Found** by an outside check on real processes, in the first build with `cairn retire`.

With a base in reach, `If-None-Match: *` on a retired name was answered 201, and a plain write displaced the retired version. Only repeats, deletions and `If-Match` asked a base first, since every new name would have had to wait for the link.

**Fix.** The order has a sum of all that it covers for each owner. A disk that matches it asks nothing. On any other, every write asks: a plain one waits up to 2 s, and one with a condition for as long as a base is in reach.
`TestAnOwnerWithAnEmptyDiskWritesOverWhatIsRetiredKnowingly` has both.
