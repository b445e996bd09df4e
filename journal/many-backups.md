# Tens of thousands of backups on one device

Two real nodes saved small notes of one owner over a link, 48 at a time. They began at 300 a second, and were down to 30 at 26,000 notes. `perf` showed that the backup's processor was the limit.

Each figure is one run, with two cores a node on a busy machine.

| Change | Measure, at 26,000 | Before | After |
| --- | --- | --- | --- |
| A backup that needs no room no longer has all pinned versions listed and sorted. The list is allocated once | writes a second | 30 | 126 |
| A review works out the free places once for each kind of step, not for each waiting repair | notes back on an owner, 60 s after its start on an empty disk | 333 | 1,923 |
| the same | its catalog is level after | over 80 s | 40 to 60 s |

Neither is meant to change a decision, and a simulated district with faults gave the same history with and without them.

That left the list rebuilt at every change, and the repair bound by the processor: see [bug 1278](bugs/1278-thousands-of-notes-repair-late.md).
