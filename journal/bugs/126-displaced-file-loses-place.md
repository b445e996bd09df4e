# 126. `displaced --out --discard` erases a place that is not in the file

**Found.** A model testing the operator's tools from outside, on real processes.

**Showed.** The file had the text of a report, but not where it was or that it was urgent.

**Cause.** It had a shorter list of fields than a version.

**Fix.** It has the place, extent, urgency, `same_as` and `revoked` too.

**Test.** `displaced.txtar` in `cmd/cairn`. It failed before the fix, and the script that first showed the bug now holds.
