# 3006: an owner that was still refilling took its retired items for new names

**Fixed. Found** by a model testing retirement from outside, with `refilling_owner_forgets_retired_items`.

**Showed** with a base in reach: `If-None-Match: *` replaced a retired item, and `DELETE` got 404.

**Cause.** The owner's names added up to the order's total, so it noted that it knew its past. It then dropped those of which it had no body, as any handheld does. And a base never asked anybody.

**Fix.** An owner never forgets a name of its own, and has an item recalled before a write if it lacks the body. A base that is not whole asks a mate that is, for its writes and its reads.

**An attempt that failed** kept the name of an old disk's outdated version, and dropped only its pin. If that was a deletion, the owner pinned it again from its catalog, for ever (seed 8120 of `--retire --order --sites`). It now has the successor recalled.

**Cost.** The memory of those names.

**Tests.** `TestAnOwnerThatHasOnlyTheNamesOfItsRetiredItemsKeepsThem` and `TestABaseThatIsRefillingAsksItsMateBeforeItWritesARetiredName`.
