# 1449. A start got level with neighbours that were not level themselves

**Fixed.** **Found** by a model reading the manual (R2.13), and shown in the news' own tests.

**Showed** in a row of three that start on old disks. Only the first hears a running device, whose news is slow to cross. The third was level without it after 1.6 s.

**Cause.** A start waited only 10 s for a neighbour that was catching up, and did not tell those behind it that it was waiting. The same holds for word of conflicts.

**Fix.** An answer to a greeting now says for how much longer its sender's own start lacks news, and starts pass that on (`news/start_behind.go`). It binds a device that no level neighbour has answered. For the catalog it ends after 42 s, when doubt guards the reads. For displaced versions it lasts as long as the first device's own wait.

**Tried.** At first any neighbour with more counted. A deaf one then held two others up for over 20 s, so only those that have answered count. A van's wait for a link's news counted too. Two vans then held each other up through their crews, and a slow link stopped a whole site's writes, so for that a crew still waits only 10 s.

**No fix** for the other half of R2.13, where the only neighbour that knows of a conflict falls silent for 18 s before it has told which. The start knows only a sum, which names no item. It hears the same if that neighbour has left for good, and waiting or marking would then cover every item for ever. If the neighbour is heard again, its word comes as at any meeting.

**Cost.** Such a start refuses reads and writes for up to 42 s, not 10. An answer takes a byte more meanwhile.

**Tests.** `TestARowThatStartsWaitsForTheNewsThatItsFirstLacks`, `TestAStartBehindOneThatIsStuckGoesOnInDoubt` and `TestAStartBehindOneThatAwaitsDisplacedVersionsWaitsAsLong` failed before.
