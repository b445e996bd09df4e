# 298. The page does not tell of a displaced version once the item is deleted

**Found** by a model testing the page from outside.

**Showed** as only "Deleted by its owner", on a device that did not hold the displaced version.

**Cause.** The page took that warning, and that of a revoked owner, from an entry that it drops for a deleted item.

**Fix.** It takes both from the catalog's entry.

**Test.** `TestEveryReaderIsToldOfADisplacedVersionUntilItIsDiscarded` now deletes the item too, and failed on that before.
