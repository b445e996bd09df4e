# 1442. Yesterday's photos made the import of a stick refuse today's records

**Fixed.** **Found** by a model testing couriers from outside.

**Showed** on real nodes, as exit 1 for room at every try, with a budget that held only evictable photos. An export just before did the same.

**Cause.** The chunks of each large version that a file named were kept for a minute, since nobody said when the file was done.

**Fix.** Imports and exports now say so. Once none is under way, those chunks may be evicted, unless a read has them.

**That caused another.** A second tester found that a later file now evicted the photos of an earlier new one with exit 0, as it always could small bodies, and that `wednesday.cairn` evicted Thursday's records. So files go by their time. If one may have evicted another's news, the files with news are imported again as one, which names what does not fit.
The test of that showed an older fault: among copies of one rank, a file that fitted evicted its own small bodies, and was refused. It now evicts only others.

**Cost.** Those files are read twice, and the answer has a count `news`. A repeat of an import that did not fit finds no news, and exits 0. An import beside a running export can still lack that room.

**Test.** `TestAFileThatIsDoneWithLeavesItsPhotosEvictable` and `TestAStickWhoseNewFilesDoNotFitTogetherIsRefused` failed before. The tester's script holds in both forms.
