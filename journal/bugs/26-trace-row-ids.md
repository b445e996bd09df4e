# 26. A CSV trace's row IDs give 40 devices for 2

**Found** by a model that checked the release from outside.

**Showed.** With a table in Traccar's layout.

**Cause.** Its `id` numbers the rows, and `deviceId` was unknown to the reader.

**Fix.** Known headings come first, and a column with under two points a device is refused. See [staying up](../staying-up.md#row-numbers-in-a-trace).

**Cost.** No file from a running server was tried.

**Test.** The cases in `internal/lab/mobility/trace_test.go` and `cmd/cairn/testdata/base/traces.txtar`.
