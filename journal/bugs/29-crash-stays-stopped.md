# 29. systemd never restarts a crashed node

**Found** by a model that checked the release from outside.

**Showed.** The unit stayed stopped after a panic.

**Cause.** Go ends a panic with status 2, which the unit takes for a wrong flag.

**Fix.** A crash ends with `SIGABRT`.

**Tried.** `recover` misses other goroutines, and scripts rely on status 2. See [staying up](../staying-up.md).

**Cost.** None was measured.

**Test.** `TestACrashDoesNotEndLikeAWrongFlag`. `crash_stays_stopped` failed at 41fce4a, and holds now.
