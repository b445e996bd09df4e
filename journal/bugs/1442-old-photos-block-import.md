# 1442. Yesterday's photos made the import of a stick refuse today's records

**Fixed.** **Found** by a model testing couriers from outside.

**Showed** on real nodes, as exit 1 for room at every try, with a budget that held only evictable photos. An export just before did the same.

**Cause.** The chunks of each large version that a file named were kept for a minute, since nobody said when the file was done.

**Fix.** Imports and exports now say so. Once none is under way, those chunks may be evicted, unless a read has them.

**Cost.** None is known. An import beside a running export can still lack that room.

**Test.** `TestAFileThatIsDoneWithLeavesItsPhotosEvictable` failed before. The tester's script holds in both forms.
