# 3029. Room was refused on a guess of the size, and not made when inodes ran out

**Fixed.** **Found** by a model testing room from outside, on real nodes.

| Showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A full crew refused a map layer that had been shortened | The new body was weighed as zstd packs it, and the old one in the shorter text form | A write is weighed as it will be stored | `TestAFullCrewSavesALayerThatHasBeenShortened` |
| A file that takes a tenth of the budget was refused as `no-room` | The rest was guessed from its first chunks, which did not pack | The guess is never more than the catalog's packed size of the whole | `TestALargeBodyWhoseStartDoesNotPackIsReadIfAllOfItFits` |
| On a card with no free inodes, a large read got `channel-busy` for good | Only bytes were counted | Copies give way for the files too, and a read that cannot fit gets `no-room` | `TestCopiesGiveWayToALargeReadOnACardWithNoInodes` |

**Left.** Thirds do not give way for inodes.

**Cost.** A write keeps its packed body in memory beside the true one.
