# 1613. The search blamed an owner for giving up a damaged body

**Fixed, in the lab.** **Found** by `lab search --first 77102960 --seeds 1 --wide` at 8756eff2, as `let-go-early`.

**Trace.** At 56.04 s a fault inverted a byte in a chunk of the owner's large version, and at 56.08 s another lost its list. The owner restarted, fetched the list, and pinned it over the chunks on its disk.
At 57.44 s it read the damaged chunk back, and rightly stopped claiming the version. It was whole again at 58.74 s. The backup had it throughout.

**Cause.** The checker takes a version that has come over the air for sound. Here only the list had crossed. Damage to a chunk was recorded as damage to some file, which counts only within one run.

**Fix** (`sim/chunk_damage.go`). When a device reports a fetched version, the simulator looks whether a chunk of that item which it has damaged still lies there, and records that damage again. No rule of the checker has changed.
We did not make a chunk's damage count for good, since that would also excuse a drop after the chunk has been mended.

**Test.** `TestAnOwnerThatHasLostAListAndAChunkGetsBothBack` fails with the same finding without the fix. The seed passes at 8756eff2 with only this change.
