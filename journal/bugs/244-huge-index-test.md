# 244. The test of a huge index runs out of memory by chance

**Found** by the full CI, on a busy machine.

**Showed.** `restore` aborted under the test's limit of 500 MB of data, instead of refusing the index.

**Cause.** The tests built the program linked with C, unlike a release. Each of its 33 threads then has a stack of 8 MB that counts against the limit:
490 MB of data with 160 MB in use.

**Fix.** The field tests build the static program that is released. It has 223 MB of data with 154 MB in use. The limit and the index are unchanged.

**Cost.** None.

**Test.** `TestRestoreRefusesAHugeIndexInLittleMemory` failed within three further runs before, and passes.
