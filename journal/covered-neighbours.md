# A neighbour's word, once for each start

Each figure is one run in virtual time, on the scale study's `shift` rig with the start at 20 s. Times count from that start.
`mid` is `shift mid 150000 4 43200 80000 5000`.

## The problem

Since [bug 1920](bugs/1920-silence-taken-for-an-answer.md), every neighbour that may have news answers every lookup. 32 devices that come back have about 40 such neighbours each, and a jam loses a quarter of all frames. They refused 91% of their reads, and saved 8% of their writes.

An oracle that asked only the checker refused 1.7% from 15 to 30 s, and **12 to 17% later**. So there were two faults: the many answers, and the one.

## What a start must know

The whole levelling ends once the catalog includes a state of each neighbour. That is one word for each start. So a lookup is no weaker if the answering level device is known to have what each neighbour had when it was met.

| The neighbour | Is covered by a level device if |
| --- | --- |
| is level | that device has since included a state of its run. It tells a list of those, and checkers pass it on |
| is starting | that device includes all that its **pedigree** names, but for a disk that has the asker's own fingerprint |

A pedigree says: "up to this time, I have had nothing but what my disk had and what these runs had". The disk drops out once it is proved. Every other version is *unsourced* until a block, a verdict, an answer or an old notice names a level run that has it. A start looks up those that are older than a neighbour's start, and its mates overhear the answers.
Whoever is not covered is asked, as before. Runs are named, and not devices, so lost disks, images and twins need no rule. A neighbour that has been away is met anew.

**What is given up.** An edit that a covered neighbour gets *after* it was met is no longer asked for. It comes by the flood, or casts doubt, as on any level device. So covers are used only beside a stream. A start with a shorter backlog asks everybody, and `TestInACrowdOfStartsANeighboursSilenceIsNoAnswer` is unchanged.

## The options

| Option | Why not |
| --- | --- |
| Equal digests, or an empty disk | The flood sets all digests apart within a second. And a mate that started ten seconds sooner has thousands of versions from somewhere |
| Trust a copier | It may have copied from another island. Two rows of `TestBesideAStreamNoLevelDeviceAnswersForNewsThatItLacks` show that |
| Each start lists what it has heard since | A listed key may be a follow-up of any item, so the asker would need the notices themselves |
| Each notice carries its origin | Within a second all starts would have all origins, so one that is not covered would stop all |
| Heads of pages | The stream goes by version, so no page is whole until its end |
| An answer lasts as long as the owner's word would spare the item | Built. In 99 answers of 100 the owner had not vouched, since the rig's items are older than any run |
| An answer lasts 6 s instead of 2 | Built: 0.2, 4.5 and 6.3% in the quarter minutes from 30 s, against 1.6 and 6.7. It spends some of the time that a claim has to cross an island, and the last row below gains more |

## What each step gained

Reads of those who come back that were refused as `catching-up`, on `mid` with old disks.

| Build | 15 to 30 s | 30 to 45 s | 45 to 60 s |
| --- | --- | --- | --- |
| Before, with the start at 60 s | 79.5% | 93.6% | 95.4% |
| Covers | 2.8% | 14.4% | 16.0% |
| No pause for objections where all neighbours have spoken, and none at a checker that passes a question on | 1.2% | 1.6% | 6.7% |
| Questions are passed on at once, the third try goes in a hush, and each answer rides again with the next | 1.4% | 3.8% | 2.0% |

The pause was a quarter of a round, which is 1.3 s in that jam, and a far crew waited it twice for an answer that lasts 2 s. A question and its answer each cross seven times in ten.

**Wrong guess:** that the lookups' remaining refusals were for want of longer answers. They were for our own pauses.

## Crews that went off at different times

Their disks differ, so nobody is covered before the proofs are done. On `mid` with `OFFSPREAD=120`:

| Build | The last of the devices that were traced is proved after | Refused at work; at the quiet site |
| --- | --- | --- |
| Covers alone | 56 s | 53%; 39% |
| Mates pass verdicts on before their own proof is done, and have a level device judge what they cannot | 40 s | 0.6%; none |
| Lookups do not ask the others meanwhile | 34 s | none |
| Only the last 163 sheets go by way of the checker | 28 and 38 s, on two seeds | up to 0.3%; none |
| Those sheets do not wait as long for a mate's list | **16 and 14 s** | none |

The list itself took 8 s. The rest was waiting: each sheet that a device overheard put its own question off by 3 to 7 s.

## Results

[shift-rig.patch](shift-rig.patch) makes the rig read `SEED`, `START`, `SPREAD`, `OFFSPREAD` and `EDIT` from the environment.
The shares are of reads refused as `catching-up`, from each device's 15th second on. The build is c78e89b1, or has the same `news`. No run broke a promise.

| Run | Those who come back: refused; saved | At work | The quiet site |
| --- | --- | --- | --- |
| `shift4` to 300 s after the start, seed 11, on which [bug 1810](bugs/1810-doubt-at-the-end-of-a-long-fill.md) was traced | 2.1%; all | none | none |
| The same, seed 13 | 0.9%; all | none | none |
| `fresh4`, seed 12, before the last two fixes | 1.6%; all | under 0.1% | none |
| The same, seed 15 | 4.7%; 99.3% | **0.6%** | none |
| `mid` with `EDIT=1`, seed 14, to 90 s | 4.7%; 98.7% | none | none |
| `mid` with `OFFSPREAD=120`, to 105 s | **17%**; 84% | none | none |
| `mid` with `SPREAD=40`, to 105 s | **29%**; 72% | 0.1% | none |

With `EDIT=1`, two devices come back with an edit of their own. The proof hands it over within seconds: all 298 reads that got the item had that version, and nobody at work refused a read. So this run does not show whom a stuck edit puts in doubt.
A further 19 to 37% of the reads of those who come back miss as `channel-busy`.

`lab search --stream` draws shifts that get a stream; 20 seeds passed. So did 300 seeds of `--shift`, mostly with `--wide`, in a build that has a stream for one version and covers at every start. `TestALevelDeviceHasAllTheNewsOfThoseWhomItCovers` holds each cover against the true catalogs. It does not notice if a restarted neighbour keeps its cover.

## What is left

- **Crews that start or went off at different times miss the bar** for their first 45 to 75 s. A pedigree names its sources as of when it is told, and in a jam a level device includes such a state only 10 to 18 s later. A source could tell since when it has had a version.
- Starts that are spread over 40 s refused 14% and 18% in two earlier builds. The pause of lookups for the proofs may be what has raised that; it was not traced.
- The 0.6% at work with empty disks was not traced.
- Each read still needs a question. A level device could broadcast which keys have changed, and so renew all earlier answers at once.
- Nothing could be deleted, since whoever is not covered must still be asked. `news` has grown by about 690 lines, tests aside.

The model in `internal/lab/newsmodel` had no part in this, and no longer had the product's rules. It was removed; 7df07213 still has it.
