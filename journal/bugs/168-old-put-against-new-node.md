# 168. The first release's `put --place none` publishes a photo's position on a new node

**Found** by a model testing the commands and the page from outside.

**Showed** with that release's command against today's node. Its `put FOLDER` also saves an unchanged KML file again.

**Cause.** That command sent no header for "none", and no header now means the file's own place.

**Fix.** None in code. The two requests are the same bytes, so only knowing the old program by its name could tell them apart, which [was rejected](../held-false.md). The upgrade step is to replace the command on every machine.

**Cost.** Whoever misses the step gets these results.

**Test.** `TestTheFirstReleasesWriteWithoutAPlaceGetsNone` in `internal/api` is expected to fail.
