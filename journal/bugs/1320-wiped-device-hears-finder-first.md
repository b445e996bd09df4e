# 1320. A wiped device takes a finder's deletion beside a neighbour that knows better

**Fixed** by radio, and **partly** over links. **Found** by a model reading the journal (R1.21).

**Showed** in the simulator, with unchanged devices, on 41 of 60 seeds. A wiped device started between a lost one and a sound one. It had the list within a second, but the finder's deletion sooner, and brought that to everybody. It is flagged and erases nothing.

**Cause.** A greeting is answered at once, while an offer of the list waits up to 250 ms for each neighbour.

**Fix.** The first offer to a stranger goes at once. A device that starts on an empty or copied folder takes no news and no custody in its first 0.5 s, nor while it asks for an offered list's key, for up to 5 s (`revoke.Guard.Wary`). None of 60 seeds fails.

| Tried | Result |
| --- | --- |
| The same without the first 0.5 s | 4 of 60 seeds failed |
| The fix, a first time | It shifts every start on an empty disk, and one story then broke `needless-conflict` on one seed. That was an older race, [1348](1348-handover-races-with-news.md) |

The shift also made case 24 of `FuzzMutatedFrames` break `not-saved-appeared`. That was the checker's guess at a version that nobody read: by the owner's signings it was an unconfirmed write, signed again above false news. The checker now allows one unread version for each that false news has retired. Any run with such news already breaks `announced-early`.

**Cost.** Such a device takes no backup in its first half second.

**Over links** a start already waits 5 s for others to connect, or 15 s for a handshake. On an empty or copied folder it now sets its first far end's news aside meanwhile, and drops it if the second brings a list that shuts the first out (`uplink/wary.go`). The comparison goes on, so the start takes no longer, and nothing more is sent. A base begins to fill that much later, the news takes up to 64 MB, and a connection that breaks in that time compares anew.
A first form held the news of all far ends for the whole wait. On real nodes with no revocation, a read at the start then took 5.7 s and not 5.1. So it now ends once a read waits, a neighbour is heard, or a second link works.

**Left.** The base still trusts a finder if the van connects after that, and it backs up the write of a finder with no radio at once. Until the van's hello, it has heard just what a new base hears from a sound caller where nobody is revoked. To hold back more would refuse reads and writes there, and no wait is long enough for every van.
`TestAWipedBaseTakesNothingFromAFinderThatDialsItFirst` and `TestAWipedBaseBacksUpNoWriteOfAFinderThatDialsItFirst` are marked.
As a trial, an empty listener hung up on every caller without a list for its first 15 s. That ended the bug, but every new base waits too, and four stories of links then had writes or reads refused. It is not in.
By reading, a finder is also trusted beside a whole card's image, which looks like a restart, or if it drowns every offer.

**The rest of R1.21.** A deletion from before the revocation is the owner's own to every device, as [53](53-finder-blocks-name.md) shows. A list from an older folder cannot name a spare that it does not know, and `import` exits 2 with that name. Both have their tests in `finder_test.go`.

**Test.** `TestAWipedDeviceTakesNothingFromAFinderBesideANeighbourThatKnows` was marked. `TestAWipedBaseTakesNoNewsFromAFinderWhileItWaitsForItsVan` fails without the fix for links.
