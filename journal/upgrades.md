# Opening earlier releases' data

**Problem.** Tests opened whole folders that 800e303 and 41fce4a had written, but only an outbox of d3c70b5. And a folder that opens does not show that a crew can go on.

**Method.** Each release was built from its commit. Three of its real nodes saved 30 items: notes, a map of 200 KB, 20 edits of one, a place, an empty body and deletions. One kept a prefix.
One exported, queued two writes alone, and was killed. All were then started with ea9b8b43, each alone at first. That was done once for each release.

| | 800e303 | 41fce4a | d3c70b5 |
| --- | --- | --- | --- |
| Items that each lone device gave with the same bytes, number, type and place | 30 | 30 | 30 |
| The keep's items | 20 of 20 | 20 of 20 | 20 of 20 |
| Both queued writes were read elsewhere, after the devices met | 3.0 s | 2.6 s | 2.2 s |
| Items that an owner read after two more edits and the loss of its disk | 30 | 30 | 30 |
| The export unpacks | yes | yes | yes |

**Kept as a test.** `TestAFolderAndAnExportOfFormat3OpenWhole` opens a folder of a real d3c70b5 node, with a backup, copies, a deletion, a displaced version, a keep and a crew.
Building the old releases in CI would need their commits and modules, and would show little more.
