# 410. A colliding short hash hides an edit for good

**Found** at d3c70b5, by a script that aims an edit's hash at another version's.

**Showed** as a reader that served the old text beside its owner, 75 s after a merge, and did not count itself behind.

**Cause.** A hash of 31 bits both named a version and proved that it had come. There were four ways to be fooled:

| Where | What happened |
| --- | --- |
| Asking by hash | The peer sent only the newest version with that hash. Its notice closed the gap. |
| Sketches | Two versions of one item with the same hash cancel. The empty difference closed the gap. |
| Filters | Their probes came from the short hash, so no new salt told the two apart. |
| Digests | An explanation was checked by 32 bits, and then remembered for a neighbour that stood still. |

**Fix.** A short hash may say what to ask for. Only 64 bits, as many as an item's key has, may say that something has come.
A sketch carries the XOR of its versions' 64-bit IDs, and closes a gap only when the notices make that come out. If they do not, filters look for the rest, with probes from the whole ID.
A peer answers with every version that has the hash. Digests keep 64 bits for their check.

| Other option | Why not |
| --- | --- |
| Only answer with every match | It passes the script, and leaves the other three ways |
| Marks of 64 bits | A frame of sketch would show a third fewer differences |
| Only digests close gaps | A device that is ahead by more than a digest reaches could never close one |
| A new salt for each sketch | Sketches are kept up as the catalog changes; each would take a pass over it |

**Cost.** 4 bytes a beacon and 8 a sketch.

**Test.** `TestAVersionArrivesThoughItsShortHashIsAnothers` and `TestASketchInWhichTwoVersionsCancelClosesNoGap`. Both failed before, the first in two of its three cases. The script got the edit within 10 s, but [can no longer aim](../fault-scripts.md).
`TestAnEditUnderManyLaterWritesArrivesThoughItsShortHashIsALaterVersions` plays its very case, which those two did not catch.
