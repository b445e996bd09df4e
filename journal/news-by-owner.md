# News and doubt by owner

**This is the plan. [claims.md](claims.md) says how doubt was then built, and where that differs, and [news-at-its-site.md](news-at-its-site.md) the same of sites.** This is a trace of today's catching up, rules for the next design, a model that tries them (`internal/lab/newsmodel`, since removed; 7df07213 has it), and a plan for building them.
**M** marks what was measured, in one run each in virtual time. **E** marks arithmetic.

## The problem

When 32 devices come back after 12 hours with nothing new, every linked site refuses reads until they have caught up. Doubt at one place is doubt everywhere (bug 773). Other sites' writes cost a site 17 points of miss at 90 a second.

The lab can now play that shift with no patch to Cairn: `been-off` gives a device the folder that it had then. [shift-rig.patch](shift-rig.patch) has the scale study's `rig.py` write it.
Those who come back have their own items and backups, but no outdated copies, since every run starts with empty caches.

    rig.py shift shift4 369000 4 43200 200000 12000 && cairn lab sim shift4 --out DIR
    rig.py shift fresh4 200000 4 wipe && cairn lab sim fresh4 --out DIR

| The baseline (M), from the start at 60 s to 360 s | `shift4`, at 36164b0c | `fresh4`, at a build just before 7e7222e4 |
| --- | --- | --- |
| Reads refused as `catching-up`: those at work; the quiet site | 87%; 85%. All of them from about 45 s after the start | none |
| Those who come back: reads refused; writes saved | all; none of 288 | all; none of 288 |
| Versions that one of them lacks at the end | 206,000 of 357,000, so 500 came a second (with the counters, on the other build) | 57,000 of 200,000 |
| Violations; minutes on two busy cores | 0; 9 | 0; 6 |

## Why a crew catches up slowly

One device beside one idle neighbour takes 7,000 versions a second. We counted every message of a smaller shift, `shift mid 150000 4 43200 80000 5000`, and took parts away (M, from 10 to 40 s after the start).

| Who comes back, and what is changed | Versions a second |
| --- | --- |
| One device, and nobody reads or writes | 2,830; 4,200 in the best 10 s |
| One device, at a working site | 1,280 |
| The same, with no far writes | 1,200 |
| The same as the second, but a start's backlog does not give way to reads | 2,630 |
| **32 devices** | **860** |
| Its backlog does not give way | 760 |
| A pass of filters never begins again at the top | 740 |
| Filters go only to a richer neighbour; and the backlog does not give way | 640; 930 |
| Only one device sends filters | 460 |
| Only one device asks anything, only of a level neighbour, and the backlog does not give way | 810 |

**The air is full, of questions.** In ten seconds the site sent 1,810 KB of news and 600 KB of bodies. Of the news, 275 KB were notices that a returning device lacked:

| Sent in 10 s | KB | Why |
| --- | --- | --- |
| Notices that were needed | 275 | |
| Other notices | 555 | Each has overheard another part, so they feed and correct each other. Names that were left out are asked for and sent again. The flood of fresh writes is here too |
| Filters | 480 | Each of the 32 walks its own way down. 91% of the answers had under 100 versions. From 20 s on, level devices sift the poorer ones too, in case they have something |
| Sketches | 195 | of catalogs that differ too much for one |
| States, greetings and the rest | 305 | |

**Wrong guesses.** We first blamed the pass that begins again, then giving way, then asking poorer mates. Taking any of them away gained nothing. With one asker the air is free, but each 2,000 notices wait for a question and its answer, and only one such round crossed in a second.
So there are two limits, each of which hides the other. A backlog must be **one stream that needs no question for each part**, and those who lack it must **keep quiet**. Both need catalogs that can name what they lack, which a half-overheard range of versions cannot.

## The options

A *page* is one owner's part of a catalog. The hard question is whether a poorer neighbour's page has something that mine lacks.

| | How it answers that |
| --- | --- |
| Today | It cannot, beyond the last 4,096 changes, until the poorer one is level |
| **A. Heads** | At a gap, two trade a 64-bit sum and the highest number of each page. What is above the asker's number is sent first, and then the sums mostly agree. Where they do not, or that news is slow, the poorer one lists its keys: the *proof* |
| B. Numbers for each owner and run | A list says it at once. Each notice names its run and the write before it |
| C. Checkpoints | Devices pass on the digests that they are known to include. One that comes back names its last, and its changes since |

These are bytes on the air (E), with 40 items an owner, 30 writes a second among 5,000 owners, 13% of them new items, and edits by Zipf's law at 0.8. A notice has 29 bytes, a head 12, a run's number 11, and a key in a proof 4. The channel carries 225 KB a second.

| Case | Owners | The news itself, KB | A: heads both ways; proof if the news is slow | B: numbers both ways | Today, besides the news |
| --- | --- | --- | --- | --- | --- |
| A shift, after 12 hours | 640 | 1,290 | 15; 110 | 14 | 5.6 times the news (M, above) |
| | 5,000 | 9,950 | 120; 870 | 110 | the same |
| A merge, after 5 minutes | 640 | 27 | 15; 80 | 14 | 16, by sketches |
| | 5,000 | 210 | 120; 670 | 110 | filters, at least 8 |
| A courier, 4 hours behind | 640 | 650 | 15; 110 | 14 | filters |
| | 5,000 | 4,950 | 120; 870 | 110 | filters |
| Round trips until a poorer neighbour is known to have nothing new | | | 3: heads, its keys, and a sum of those that are unchanged | 1 | one for each 2,000 notices: 22 for the first row, and 172 for the second |
| Round trips until level | | | 2, and one for each round of losses | the same | the same as above |
| 270 far writes a second, if all are flooded: KB a second at each relay | any | 6.8 | nothing more | 1.9 more | nothing more |
| Memory after two weeks, KB | 5,000 | | 60 | 1,540 | |

**A is chosen.** B saves under a second of air at one site, and 4 s with 5,000 owners in one catalog. But it still needs all of A. A write that is never saved leaves a hole that only its owner can close, old catalogs have no runs, and a damaged log loses entries that its numbers claim.
C also needs A behind it, and about 350 KB of digests a day (E). Either can be added later, since it only makes the proof needless.
A's price is that a crew with nothing new is acquitted only if its heads and proof cross within 40 s. For one site that is 125 KB, or 1.4% of the channel, once for all who have the same old catalog.

For far writes, in notices a second that a site floods when other sites write 270 (E):

| | Notices a second |
| --- | --- |
| Today | 270 |
| Follow each owner of which something is held | nearly 270 ([flat-catalog.md](flat-catalog.md)) |
| Mark an item for good once it is held abroad | grows towards 270 for the items that matter, since couriers spread the marks |
| **Promise one successor for each copy that is asked about**, with 2,000; 10,000 of 160,000 held | 3; 15. At most 86; 126, if the held ones are just the most edited, and each edit is read before the next |

## The rules

### Claims

A **claim** says that some catalog's state has been in the island: its digest, when it was first and last seen, and the owners in which the teller may still lack something of it. It replaces alarms, all-clears, quotes, acquittals, tallies and second looks.

1. **What a neighbour has beyond me** is all owners, less those whose sum I have had or whose page has come. Numbers never rule anything out.
2. **If that is not empty, I make a claim** on its state, at most every 8 s. One that is still open after 5 s is told, and all pass it on, whether or not they lack anything.
3. **I lack at most what the teller lacks, and what the teller has beyond me.** That is the only way in which a claim changes, so it only shrinks. It needs no origin and no all-clear, and cannot go round for ever.
4. **An owner is in doubt** while it is in one claim that is 40 s old, and in one told claim that was seen within 30 s. A claim lapses 60 s after it was last seen.
5. **News keeps its clock** from hop to hop, unless it has rested for 16 s. Where it has become 5 s late, and every 8 s later, it makes a claim.
6. **After a start**, the claims on the neighbours count at once. A *check* clears single items: a neighbour tells its version of each. So a device serves and saves item by item, before it is level.

A claim names a state, and a neighbour is one run of a device. So lost disks, images and twins need no rule.

### Sites

An owner has a home site, by enrolment. One without is at home everywhere, so nothing changes until sites are named.

7. **A base keeps a book for each site**: a second catalog, which it levels with that site's vans by the rules above. All that a book learns goes into the whole catalog. The book gets only its site's owners, urgent items, and what it has promised.
8. **Word of such a link** goes round the site, with the base's run. Whoever has it serves another site's item only once that run has answered a question about that version. The answer promises the first successor. No timer ends it, and without word nobody asks.
9. **A base bundles other sites' claims** every 4 s, by age, into claims on what the book owes. It leaves out those that the site has itself.
10. **Two bases that only a site joins** pass on and obey each other's word. Links between bases, and between vans, carry everything.

On the radio, catalogs are still merged whole. So a courier brings its site's names once, though not their later edits. That saves no memory: retiring names must do so. An order to retire is then one more entry of its owner's page, and needs no numbers.

## The model

`go test ./internal/lab/newsmodel` takes about 10 core-seconds; `-seeds N` plays more. Its rules are 580 lines.

| Part | What it plays |
| --- | --- |
| Random incidents | 3 to 8 handhelds, up to three sites and two bases, for 5 minutes and a calm. Splits, couriers, up to 30% loss, one-way paths, paths that carry only reports or hold up only news, links that stall or break, restarts, lost disks, images, twins and wrong clocks |
| Every short history | 5,832 of three devices: who hears an edit's holder over what path, in three spells |
| 11 stories | among them a shift with nothing new, and one with one edit, whose backlog is stuck for five minutes |
| The checks | No copy is served after a minute in which a way has led from a newer one. None is served below a neighbour's at a start. Where only news is held up, only owners whose news somebody has lacked in the last minute are doubted. All doubt ends in the calm |
| 21 planted mistakes | At least one for each rule. Each is caught, 16 by an outdated answer and 5 by a needless refusal or flood |

**20,000 incidents gave no outdated answer.** Four of the 6,667 that count needless doubt had some (seeds 12456, 14955, 17919 and 18042), so the test fails with that many seeds.
In each, a device was in doubt of other owners for good cause, and the same claims still named one more. It had lost the neighbour that could have cleared that. We know of no rule that would end it sooner than the claim does.

| What broke | How it was found | Now |
| --- | --- | --- |
| A watch on each far copy, kept in the catalog. A courier hands an old copy to a device that has long been linked to the newer one, and whose catalog has never heard of it | on paper; it is now a story | rule 8 |
| A claim for every state that differs, and each passed on by the base by itself | up to 1,060 claims on one device | rules 2, 5 and 9. The most told at once is 11 in the median incident, and 487 in the worst |
| Young claims travel without their owners, to save bytes | needless doubt in 7 incidents of 50 | they have them |
| Any recent claim keeps an old one alive | needless doubt on seeds 1407 and 9009: news in flight revived a claim whose holder had left | only a told one does |

**What it does not show.**

- It has no bytes or airtime. **The number of claims in a merge of hundreds is the main risk.** They must travel when they change, as notices do, and not in every beacon.
- A report crosses each link within 3 s. Real links can be drowned for longer, so today's judging of links and its calls must stay: a gap that counts keeps its claim seen, and one that does not makes none.
- Pages have two items. An owner with over about 1,000 needs its page cut by key. Proofs are whole pages, and a question to a base is one step.
- It has no revocations, false news, full catalogs, replays or displaced versions, and no sparing of young or vouched versions.

## Beside the release before

Every change is an addition, or a thing that is no longer sent and whose absence already means "unknown". **This is reasoned, and not modelled.** The mixed test must play it.

| Part | In a mixed island |
| --- | --- |
| `Hello`, `Level`'s state and calls, `Notices`, `Ask`, `Want`, `Answered`, `Lookup`, `Found` | They stay. The digest still mends the flood's few losses, a page is notices, and a check is a lookup |
| `Filter` | It stays as the request for a stream, with the owners in a further field. Its bits are sent empty and not read. So either release answers the other with all of the range, which is slow but right |
| `Sketch` | It is no longer sent. An `Ask` that the digest cannot answer is told "far", and the earlier release then turns to filters |
| Tallies, quotes, acquittals, second looks | They are no longer sent, and are skipped. The earlier release then doubts all lots of a gap |
| The alarm without a ceiling | It stays, since what is too new and a full table of claims need it. [Every device now obeys it](bugs/1685-too-new-alarm-stops-at-other-news.md). It keeps its age as it is passed on, so it cannot go round |
| A neighbour whose state has no field for claims | How late its news is cannot be known, so a claim on it starts 25 s old, and its alarm counts as one without a ceiling. It would not pass claims on, so it is sent that alarm for each claim of over 15 s |
| A link's comparison and queue | They stay, and work on a book. So claims and heads are written once, but a link keeps its own way to move notices |
| Word of a link that serves one site | It must be understood, since the earlier release would serve far copies unasked. Name sites only after upgrading |

## The plan

**First:** widen `store.Sum` to 64 bits beside the 32 that an owner's word has, and index a page by owner. Add the kinds and fields. Give `news.go` one field and one call for each part below, and this seam: `Beyond(peer) Owners`, `OnPage(peer, owner)`, `OnCheck(peer, key)`, `Awaits(key)`. The parts then need no change to `news.go`.
Files are in `core/catalog/news` unless a folder is named. Lines are today's.

| Part | Steps, each landed | Its files | It deletes |
| --- | --- | --- | --- |
| **Claims** | 1. `core/catalog/claims`, from the model, whose tests then drive it. 2. Tell claims beside the alarms, with lots for owners, and **count them in `harbor` and `region`**. 3. Doubt goes by claims. 4. Delete | `doubt`, `report`, `gaps`, `late`, `alarm`, `one_way`, `owners`, `too_new`, `core/doubt.go` | `hearsay` 268, `trail` 176, `acquit` 135, `second_look` 109, about 130 of `owners`, 120 of `late`, 90 of `one_way` and 100 of `report` |
| **Pages** | 1. Heads at a gap, which give `Beyond`. 2. The stream: one level sender for all, in the order of owners and with names, with no question for each part. Askers name lost frames at its end, and do not feed or correct each other meanwhile. 3. The proof. 4. Delete | `compare`, `answer`, `filter`, `flood`, `send`, `order`, `encore`, `filling`, `core/filling.go`, new `heads`, `stream`, `proof` | `parts` 170, `sketch` 125, `backlog` 66, `relay` 44, about 150 of `compare`, 60 of `filter` and 80 of `order` |
| **Starts** | 1. A lookup asks about all held items of a page, and clears claims. 2. A write waits only for its owner's page and displaced versions. 3. Greetings make claims, and `Level` follows from them. 4. The search draws `been-off` | `level`, `lookup`, `unheard`, `start_behind`, `linked_start`, `core/read.go`, `core/echoes.go`, `core/lookup.go`, the gate in `core/write/writing`, `lab/search` | `start_behind` 41, about 120 of `level`, 130 of `lookup`, 60 of `linked_start` and 40 of `unheard` |
| **Sites** | 1. Heads and claims cross links. 2. The site, as a second signature of the incident. 3. `core/catalog/sites`: books, word, questions, bundles. 4. Far listings go by link, and say when they cannot. 5. The lab's devices get sites | `afar`, `far_end`, `link_word`, `core/transport/uplink`, `core/uplinks.go`, `core/catalog.go`, `model/identity`, `lab/scenario`, `lab/district` | about 170 of `afar`, 90 of `far_end`, and 100 of `uplink/news.go` |

That deletes about 2,570 lines. The new parts should take about 1,500 (E), of which 700 are in the two new packages. So `news` would go from 7,000 lines to about 5,300, and `uplink` from 3,380 to about 3,300.
If the count in the second step of claims is too high, stop there and fold them by their neighbour's epoch, as a base bundles. Pages and starts are of use without claims, and the shift needs no sites.
When the product has the rules, delete the model's own.
