# What an owner's word covers

A check says that a version was its owner's latest at some moment. An owner with an empty or old disk cannot say that of what it has forgotten, and
bugs [142](bugs/142-wiped-owner-vouches.md), [295](bugs/295-import-looks-checked.md), [328](bugs/328-guessed-time-lets-owner-vouch.md) and [353](bugs/353-repeat-looks-just-checked.md)
had each added a bound: on a version's age, moved along with corrected ages; on its number, from the clock when the disk was new. Any of them fell to enough wrong clocks.

All were guesses about versions that the owner did not list. Of those that it lists, it knows which it has written.

| Option | Verdict |
| --- | --- |
| A highest number in the word | A forgotten version can lie among the new disk's. |
| The disk or run in each commit | Exact, but a listing has no commit, and nor would earlier releases' versions. |
| Vouch only for what the present run wrote | The simplest, and safe against images. But after a change of batteries no check would say more than the age, and doubt would spare nothing. |
| **A sum of the owner's versions** | Chosen. The word counts only where the catalog has had that sum, and one number then says exactly which versions it covers. |

Only the last was built. Word can take a minute to go round, so a device remembers each owner's last four sums. A version that comes after a check caps that check at its own number, which needs no memory for each item.

A second number says which versions the present run wrote. Checks of the others are marked as lower bounds, since [an image cannot be told from a restart](bugs/142-wiped-owner-vouches.md).

## Price

A word has 4 bytes of sum in place of an age. One run each of `cairn lab sim harbor --crews 12 --seconds 400 --seed 501`, with the checks of every 20th served read, and no promise broken:

| | Before | After |
| --- | --- | --- |
| Checked within 55 s | 57.7% | 56.8% |
| Time since the check: median; nine in ten | 28; 233 s | 32; 235 s |
| Miss; of all reads, `catching-up` | 33.7; 4.2% | 32.1; 1.2% |

The change spares no more versions from doubt, so we take the lower miss for chance, and did not trace it. The lab's first versions are from before any start, so their checks now all have the mark.

## What is left

- A wiped owner tells a dated repeat from before its disk by that disk's age. If it has restarted with a clock that jumped ahead, it vouches for the repeat. That check has the mark.
- Doubt spared a version on a marked check too, which gave stale answers. [It no longer does](bugs/1321-doubt-spares-on-an-images-word.md#the-exact-rule), so for doubt the third option above has won.
