# 188. `import` calls a damaged body already known

**Found.** A model reading the code.

**Showed.** In a test, the import changed nothing, and the item could not be read afterwards.

**Cause.** It went by the list of bodies. It also did not wait for a deletion to be synced.

**Fix.** It reads the body that it has, and waits for the log after a new deletion.

**Cost.** One sync for each new deletion.

**Test.** `TestADamagedBodyIsNeitherKnownNorSilentlyLeftOut` in `internal/archive`, which failed before. No test covers the deletion's sync.
