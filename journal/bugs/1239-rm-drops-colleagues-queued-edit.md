# 1239. `rm --queue` throws away a colleague's queued edit that its user never saw

**Found** by a model testing the fix of [1024](1024-two-puts-at-once.md), which had caused it.

**Showed** on a wiped owner with a queued `--if-version` edit. Another user's `rm --queue` got exit 0, and the edit left the outbox.

**Cause.** The deletion's condition was held only against the waiting writes that would go ahead on today's tip. It then dropped them all.

**Fix.** A write is refused if its user has not made the last queued one. A deletion drops waiting writes at once only if all are its user's.

**Tests.** `seen_test.go` in `internal/outbox`.
