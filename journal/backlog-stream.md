# A backlog as one stream, and the proof before it

This builds the row "Pages" of [news-by-owner](news-by-owner.md). Each figure is one run in virtual time, on the scale study's `shift` rig with the start moved from 60 s to 20 s. Times count from that start.

## The problem

32 devices that came back after 12 hours took 500 versions a second, since the air was full of their questions. And until they were level nobody could tell that they had nothing new, so every linked site refused every read.

## What was built

| Part | Files | What it does |
| --- | --- | --- |
| Heads | `heads.go` | After 25 s a gap trades a 64-bit sum for each owner, in the lots that a tally leaves open. `Beyond` then names owners, and not lots |
| Stream | `offer.go`, `stream.go`, `fill.go`, `block.go` | A filter that lacks 4,000 versions of its range is answered by an offer. All who lack that range stop comparing. One device sends it in packed blocks of coded pieces, and mates add pieces for those who hear too few |
| Proof | `proof.go`, `verdict.go` | Before a long stream, one of the crew lists its old catalog. A richer device says what of that it lacks. Once that is handed over, the states say "copied", as an empty device's do |

## Where the plan was wrong

**Heads cannot acquit a device that is filling.** For a minute or more each of the 32 has another half-filled page every second, and no sum of those has ever been anywhere else. So the proof goes the other way: the device learns that all it has is known elsewhere, and says so in a bit that the release before already understands.
What it hears later is its neighbours' to answer for. Only its own writes must be confirmed, within 12 s, or the bit is dropped. The bit is also dropped when the device leaves the island that gave its word.

**Pages are no order for the stream.** One owner in the rig has nearly all items, and the flood raises a page's highest number before the backlog has come. Ranges of versions need no numbers by owner, and a filter finds them wherever they lie. So there is no index by owner, and `order.go` stays.

**Nothing could be deleted.** See "Sketches" below. `news` has grown by about 1,450 lines, tests aside.

## The stream

| Step | Measured |
| --- | --- |
| A notice with its name | 29 bytes |
| The same in columns, each packed, and sorted by name; by version | 18.1; **16.0**. The rig's ages are nearly all alike, so real ones will cost 1 or 2 more |
| The sender alone, for askers that get 70% of what the best does | 1.8 pieces sent for each needed, and a second whole pass for the farthest crew |
| The sender serves those within 85%, and mates add pieces of the same block | 1.35, and about 0.9 more from the mates. Beside reads, most devices still miss blocks, which a second pass brings |

The air leaves no more than that. Beside 64 devices, beacons, wants, lookups and the flood take about half of it.

| Who goes first (200,000 versions, empty disks) | Versions a second | Reads answered from 20 to 60 s: those who come back; those at work |
| --- | --- | --- |
| **Waiting reads and worthier copies, as before** | 1,900 | 57%; 75% |
| The same, but the sender does not hold its stream for its own copies | 2,600 | 39%; 69% |
| The stream, with a stated need | 3,700; 25 of 32 were level in 73 s | 0%; 58% |

Since a device now reads and saves before it is level, the first was kept. **So the bar of 120 s is not met for 357,000 versions.** Only the last row could come near it, and those who come back would get no read until then.

## The proof

A version is listed in 7 bytes: its number as a difference, and 32 bits of its key. The sum of 64-bit IDs makes that exact. 200,000 are 1,222 frames, or a quarter of the stream that follows. So there is no proof where the backlog is shorter than the list.

| Build | The last of the 32 is proved after |
| --- | --- |
| First, with 80,000 | 52 s. Any question made a lister break off, even one to a mate that could not answer |
| The list is the catalog as it is when the offer comes | never for 19. The first answers had changed over 4,096 versions, so each had its own sheets. It is now the catalog of the start, and a dense filter gets no notices |
| With 200,000 | over 55 s. The first lister had a poor link, and listed all for an eighth of the verdicts. It now gives way after 64 sheets |
| The same | 54 s, though the first was done at 26 s. Those who had missed verdicts asked for them 163 at a time |
| **A proved mate gives one verdict on the whole** | **22 s** |

We first had every change confirmed, also those from the flood. That took 100 frames in 10 s, and still dropped the bit on the farthest crew.

**A crew that went off over two minutes** has 32 different catalogs, so no verdict on the whole helps. Each then lists the few sheets that are its own.

| Build | Proved within 40 s |
| --- | --- |
| As above | 23 of 32 in 80 s. Those at work refused 44% of their reads from 40 to 80 s |
| A long question is answered with all verdicts, and only a sheet of one's own is waited for | 18 |
| **The last three sheets go with no question, and the stream waits for them** | **29**. Those at work still refused 40% from 40 to 55 s |

So that case is **not safely inside the 40 s**, and nor would 400,000 versions be. The list could be cut to 4 bytes a version: a sheet would name only its range of versions, and the verdict which keys are above that. That is not built.

## Sketches

The plan was to delete them. With filters in their place, `small` (500 s, one seed) missed 25.5% against 25.7%, and news took 0.2% of the air either way. But its catalog fits three filters.
Three old differences among 20,000 versions took 37,543 bytes, where `TestAFewDifferencesCostLittleInALargeCatalog` allows 10,000, and that grows with the catalog. Heads would cost 60 KB with 5,000 owners. So sketches stay. `harbor` was not played.
`backlog.go` and `relay.go` serve merges of under 4,000 versions and the release before, which a stream does not replace.

## Results

`shift4` as it is, with the start at 60 s, at 90f4b10e. That build also has claims and the lookups of a start.

| Reads refused as `catching-up` | Before | To 240 s after the start | From 280 to 300 s |
| --- | --- | --- | --- |
| Those at work | 87% | 0.2% | 81% |
| The quiet site | 85% | none | 93% |
| Those who come back | all | 11% | 86% |

They saved 91% of their writes, where they had saved none, and no promise was broken. The last column is [bug 1810](bugs/1810-doubt-at-the-end-of-a-long-fill.md).
The smaller `mid` shift, of 145,000 versions, ended with no such spell: 6 devices were level after 101 s, and the rest after 143 to 149 s.
With empty disks, in 100 s, those at work and the quiet site refused none. `small` missed 25.6% before and 25.7% after, with 0.09% `catching-up` where it had none.

The search's catalogs are too small for a stream. So 255 seeds of `--wide --shift` were also played with no sketches, a stream for one version, blocks of 8 and sheets of 3. None failed; 55 of them had 228 fills and 141 proofs.
