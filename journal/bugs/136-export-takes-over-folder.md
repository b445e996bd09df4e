# 136. `export --data` takes over any folder with a file called `log`

**Found.** A model testing the operator's tools from outside, on real processes.

**Showed.** It made a data folder of it, and exited 0 with an empty export.

**Cause.** A folder was recognized by a file's name.

**Fix.** It is recognized by a body, a log record or the format line, and an export writes nothing there. `import` checks the same, and a node refuses a folder whose `log` is text.

**Test.** `stopped.txtar` in `cmd/cairn`. It failed before the fix, and the script that first showed the bug now holds.
