# 1320. A wiped device takes a finder's deletion beside a neighbour that knows better

**Fixed**, but over links for a base that loses the disk with its identity too. **Found** by a model reading the journal (R1.21).

**Showed** in the simulator, with unchanged devices, on 41 of 60 seeds. A wiped device started between a lost one and a sound one. It had the list within a second, but the finder's deletion sooner, and brought that to everybody. It is flagged and erases nothing.

**Cause.** A greeting is answered at once, while an offer of the list waits up to 250 ms for each neighbour.

**Fix.** The first offer to a stranger goes at once. A device that starts on an empty or copied folder takes no news and no custody in its first 0.5 s, nor while it asks for an offered list's key, for up to 5 s (`revoke.Guard.Wary`). None of 60 seeds fails.

| Tried | Result |
| --- | --- |
| The same without the first 0.5 s | 4 of 60 seeds failed |
| The fix, a first time | It shifts every start on an empty disk, and one story then broke `needless-conflict` on one seed. That was an older race, [1348](1348-handover-races-with-news.md) |

The shift also made case 24 of `FuzzMutatedFrames` break `not-saved-appeared`. That was the checker's guess at a version that nobody read: by the owner's signings it was an unconfirmed write, signed again above false news. The checker now allows one unread version for each that false news has retired. Any run with such news already breaks `announced-early`.

**Cost.** Such a device takes no backup in its first half second.

**Left.** A wiped base trusts a finder that dials it before any sound van. Until the van's hello, it has heard just what it hears in a second history: the caller is sound, nobody is revoked, and the link fails a moment later. Whatever it holds back in the first, it lacks in the second, and must then refuse. So there is no fix that costs an incident without revocations nothing. Importing the file before the start avoids it.

| Tried over links | Result |
| --- | --- |
| An empty listener hangs up on every caller without a list for 15 s | It ended the bug, but four stories of links had writes or reads refused |
| It sets its callers' news aside for the 5 s that its start waits anyway, and drops that of any that a list then shuts out | It held against a van with a round trip of 1 s on 20 seeds, and on real nodes, but not of 2 s. With no revocation, a first read took 5.7 s and not 5.1 |
| The same, only until a read, a neighbour or a second link could use the news | This went in, and is undone. A model testing it from outside cut a sound van's first call after 3.5 s. The base had dropped the news and fetched no body, so it refused reads, or served an old text for `min=0`. Keeping the news would not have brought the bodies |

`TestAWipedBaseTakesNothingFromAFinderThatDialsItFirst` and `TestAWipedBaseBacksUpNoWriteOfAFinderThatDialsItFirst` are marked. `TestAWipedBaseKeepsTheNewsOfAShortFirstCall` and `TestAWipedBaseBacksUpItsFirstCallersWriteAtOnce` are their second histories.
By reading, a finder is also trusted beside a whole card's image, which looks like a restart, or if it drowns every offer.

**The list beside the identity.** All those tries took the list to be lost with the folder. But a wiped device still has its identity, so it has some other place. A node now keeps a copy of the revocation there (`node/revocation.go`), and takes it before it hears anybody. That also covers a folder that is put back. A damaged copy counts as a lost list, so the device shares nothing until it has one. It costs one small synced file for each revocation, and nothing on the air.
Rewriting the identity file was rejected on paper: systemd gives the service a read-only copy, and a torn write would lose the keys. That is also why there is a flag, `--revoked`.
`TestTheListOutlivesTheDataFolder` and, on real processes, `TestAWipedBaseStillRefusesARevokedDevice` show it. The simulator's wipe still takes everything, so the marked stories now stand for a base that is set up anew from an identity file older than the revocation.

**The rest of R1.21.** A deletion from before the revocation is the owner's own to every device, as [53](53-finder-blocks-name.md) shows. A list from an older folder cannot name a spare that it does not know, and `import` exits 2 with that name. Both have their tests in `finder_test.go`.

**Test.** `TestAWipedDeviceTakesNothingFromAFinderBesideANeighbourThatKnows` was marked.
