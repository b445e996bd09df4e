# 338. A queued edit publishes the point, extent or caption of a write that was discarded

**Found** by a model testing the page and the outbox from outside.

**Showed** when the edit gave only a point or only an extent. The other came from a discarded slip, 11 km off. On a new item the whole place did.

**Cause.** The place was chosen at signing only if nothing was given and the item had a version. `put` copied the type of a write that could still fall.

**Fix.** Whatever is left open is chosen at signing. A `put` that takes a caption or a chosen type from a waiting write alone is conditional on that write.

**Cost.** Such a `put` is refused if that write is discarded, and stays in the outbox.

**Test.** `unsaved.txtar` in `cmd/cairn`, which failed before. Two tests in `internal/api` asked for the early choice, and now forbid it. The case holds on real processes.
