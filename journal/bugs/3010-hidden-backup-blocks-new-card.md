# 3010: an owner on a new card was refused its writes beside hidden backups

**Fixed. Found** by a model testing retirement from outside, with `hidden_backup_blocks_new_card`.

**Cause.** The neighbour that accepts a write says which version it knows, and a conditional write waits for that news. A retired version is no news, so with no base in reach it never came.

**Fix.** A write waits only 2 s for a version within the order's limit, which is enough for one that the order spares. It then goes on as on any disk that is cut off from its past, and the retired version is kept as displaced.

**Cost.** Those 2 s.

**Test.** `TestAnOwnerOnANewCardWritesBesideHiddenBackups`.
