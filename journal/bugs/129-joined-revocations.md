# 129. `import` takes only the first of joined revocations

**Found.** A model testing the operator's tools from outside, on real processes.

**Showed.** It exited 0, and the second device stayed trusted.

**Cause.** It decoded one JSON value, and ignored the rest.

**Fix.** It reads and checks every list before it takes any, the longest first. Anything else in the file is refused.

**Cost.** Text after a revocation, such as a mail's signature, is now refused.

**Test.** `revoke_files.txtar` in `cmd/cairn`. It failed before the fix, and the script that first showed the bug now holds.
