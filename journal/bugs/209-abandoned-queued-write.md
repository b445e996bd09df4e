# 209. An abandoned write with `queue=ok` lands above its correction

**Found** by a model testing the fixes on real processes.

**Showed** after a pause of 2.5 s, about half the time.

**Cause.** The outbox queued a write whose client had gone, and requests within 2 s of each other were taken in either order.

**Fix.** The API asks the kernel whether the client is still there. If not, the write is only stamped, by its arrival alone.

**Cost.** A client that closes its sending half counts as gone. Behind a proxy that hides the hang-up, the 2 s remain.

**Test.** `TestAnAbandonedWriteIsStampedByItsArrivalAlone` in `internal/custody`, and `TestAWriteWhoseClientHungUpBeforeItWasReadIsOnlyStamped` in `internal/api`. The case on real processes failed before the fix, and holds with it.
