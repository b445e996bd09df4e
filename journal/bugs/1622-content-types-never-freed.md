# 1622. Content types are never freed

**Showed** with TAK tracks, each version of which has a type of its own. The catalog's table of types grew to its limit, 8.8 MB, however few items there were.

**Fix.** The table counts the entries that have each type, and uses a number again once none has (`storage/store/types.go`). The numbers are in memory only, so no format changes.

**Cost.** 4 bytes for each type that is in use.

**Test.** `TestTheCatalogKeepsOnlyTheTypesThatItsItemsHave` gives 50 items 100,000 versions, and checks every type at every step, also in a fork. Without the release of a type it keeps some 25,000.
