# 1320. A wiped device takes a finder's deletion beside a neighbour that knows better

**Open.** **Found** by a model reading the journal (R1.21).

**Showed** in the simulator, with unchanged devices, on 41 of 60 seeds. A wiped device started between a lost one and a sound one. It had the list within a second, but the finder's deletion sooner, and brought that to everybody. It is flagged and erases nothing.

**Cause.** A greeting is answered at once, while an offer of the list waits up to 250 ms for each neighbour.

| Built | Seeds that fail | Why it is not in |
| --- | --- | --- |
| The first offer to a stranger goes at once. A device that starts empty takes no news and no custody while it asks for an offered list's key, for up to 5 s | 4 of 60 | It is half a fix |
| The same, and none in its first 0.5 s either: [wary-start.patch](../wary-start.patch) | 0 of 60 | It shifts every start on an empty disk, and time ran out after the stories' seeds 1 to 4. On seed 4, `TestABackupInDoubtIsNeitherServedNorSentAndBreaksNoPromise` broke `needless-conflict`, which is not traced. Without the patch it passes on 50 seeds. The story of bug 1278 failed on one seed more than it did without |

**Next.** Trace that, and apply the patch. By reading, it leaves a disk that is old and not empty, and a finder that dials an empty base before any sound van.

**The rest of R1.21.** A deletion from before the revocation is the owner's own to every device, as [53](53-finder-blocks-name.md) shows. A list from an older folder cannot name a spare that it does not know, and `import` exits 2 with that name. Both have their tests in `finder_test.go`.

**Test.** `TestAWipedDeviceTakesNothingFromAFinderBesideANeighbourThatKnows`, marked.
