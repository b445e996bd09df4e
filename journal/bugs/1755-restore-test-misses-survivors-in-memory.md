# 1755. A test of `restore` missed the survivors that were only in memory

**Found** by the long tests, in 1 of 3 runs. **Fixed**, in the test. The product was right.

**Showed** in `TestItemsAreRestoredAfterTheLossOfOwnerAndBackup`: `restore` called 45 items unchanged, and the one surviving device listed 32 as held.

**Cause.** A device keeps up to 64 versions for 15 s that it has heard and had no room for (`transfer/passing.go`). The backup was killed while it was repairing, and the spare came in time to fetch those too.
We had guessed that the new third and fourth holders kept what the test did not count. But both other devices start after the loss, so they can have nothing that the survivor did not give them.

| With the backup's death put off by about 10 s | Held by the survivor | Held by any device |
| --- | --- | --- |
| The others start at once | 33 | 33 to 97, which is 64 more |
| They start 16 s later | 33 | 33 |

In a failing run, the spare had held each of the 87 unchanged items before `restore` began.

**Test.** It counts the survivors once those 15 s are over, on all three devices. It keeps all its checks, and now also demands that each other item is reported as saved, by name.
