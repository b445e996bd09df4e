# 168. The first release's `put --place none` publishes a photo's position on a new node

**Found** by a model testing the commands and the page from outside.

**Showed** with that release's command against today's node. Its `put FOLDER` also saves an unchanged KML file again.

**Cause.** That command sent no header for "none", and no header now means the file's own place.

**Fix.** None is possible without losing more. That command sends the same bytes for "no place" as for "I say nothing of the place", and the two need opposite answers.
Taking them as "no place" brings back [edits that drop their place](8-edit-drops-place.md), and layers that silently get none, for every program that sends no header.
Knowing the old program by its name [was rejected](../held-false.md), and would not tell its two meanings apart. The upgrade step is to replace the command on every machine.

**Cost.** Whoever misses the step gets these results.

**Closed** by that step, which the changelog has. The only other fix is code that serves old programs alone.

**Test.** `TestAWriteSetsKeepsOrRemovesItsPlace` has both meanings: no header takes the file's place, and `Cairn-Place: none` gives none. The test that was expected to fail asked for the opposite answer to the first of those requests, and is removed.
