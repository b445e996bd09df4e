# The whole picture at every site

**M** marks what was measured, in one run each in virtual time. **E** marks arithmetic.

## The problem

With [home sites](news-at-its-site.md) and every link working, another site's board left out a found victim, its map kept a deleted "safe way out", and an emergency never ended. Each of those answers said that it lacked nothing ([bugs 3040](bugs/3040-far-board-drops-found-victim.md) to 3050).
Single reads had held in 60,000 judged answers. Everything else failed in one of two ways.

- **What overrules an item lay outside the question.** A deletion has no place, a moved marker has another, and an ending is another owner's item.
- **Each handler had to remember to ask the base,** and to merge the result into `behind`. Whatever forgot said that all was well.

## The options

| Option | Result |
| --- | --- |
| Mend each caller | Tried in bugs 1921, 1923 and 2340 to 2342. Each left the next caller wrong |
| Have the base add to a listing whatever overrules its items | Not built. The base would need the board's and TAK's rules, and each change of them would be one of the protocol |
| Send the picture unasked, but still ask before serving it | Not built. TAK keeps every marker, so each edit would cost a question and an answer too, and a base's restart one for each marker |
| **Treat the picture as at home everywhere** | Built |

## What was built

- `item.InPicture` is true of records, follow-ups and TAK's events. Retirement spares those, and a base tells every site of them. It also tells of TAK's chat and packages, of every deletion, and of what is urgent or an event by its type.
- Names that go everywhere need no answer and no listing, and doubt covers them as it does a site's own news. So the board asks the base nothing.
- A base says that it does this by counting its beat from 2^27. A further field would be lost at any relay of 68afbae6. Under an earlier base, a device still asks about everything, and calls no answer whole.
- `core.Coverage` comes with each page, sum and export, from one function. Its zero value is unknown. A handler may ask the base first, with `awaitSites`. One that forgets is flagged.
- Two linked ends compare what a site always hears of in one half of the keys. Without that, a van's restart beside 20,000 markers took 57 KB of its link, and with it under 10 (M).

**Instalments stay** for notes and files. Without a bound, one open watch of everything would bring its site all the news.

## What it costs

**A link.** These are of one van's link of 256 kbit/s in 100 s, both ways, with packets' headers. The far writes have names of 40 bytes, a place, and a type like a TAK event's (M).

| Far writes a second | Filtered | Shared, edits | Shared, new names | More for each write |
| --- | --- | --- | --- | --- |
| 1 | 12 to 14 KB | 39 KB | 43 KB | 250 to 310 bytes |
| 12 | 15 to 17 KB | 271 KB | 330 KB | 210 to 260 bytes |

A whole `region` has 30 writes a second, and a device shares one measured track every 10 s. If a third of the writes are of the picture, and 25 devices have tracks, that makes 12.5 a second.
They take 21 to 26 kbit/s, which is 5% of `region`'s links of 512 kbit/s, or 230 to 280 MB a day (E). If all writes are, and 200 devices have tracks, 50 a second take about 100 kbit/s. A link of 9.6 kbit/s falls behind at about six a second (E).

**A site.** The rig is `region --crews 24 --seconds 240 --measure-from 60 --seed 9001`, with 20 more devices that have no radio and dial the base. They edit 2,000 items of 600 bytes, and make a new one in 8% of their writes. Only the prefix of those names differs between the first two rows. Nobody reads or keeps them, so this is the price of the news alone.

| Far writes a second (M) | Miss | `catching-up` | News, % of the airtime | Violations |
| --- | --- | --- | --- | --- |
| 12.5, filtered | 13.6 | 0.2 | 2.6 | 0 |
| 12.5, shared | 14.8 | 0.8 | 4.4 | 0 |
| 50, shared | 19.2 | 2.5 | 7.9 | 0 |

Where TAK runs, its keeps had asked for all of those names already, up to 4,096. The new cost falls on sites that run none.

**Memory.** Every device has every name of the picture, and of every deletion that is not retired.
**Deletions** outside the picture are still asked about once by each neighbourhood, since their successors are filtered. That was not priced.

## How it is checked

`TestEveryAnswerAtASiteIsTheBasesOrIsFlagged` puts simulated devices behind the real HTTP API. It plays records, marks, markers, emergencies, deletions, conflicts, cut links and restarts of the base, with and without home sites. A minute later, each listing, entry, board, map and `ready` at a site must equal the base's or be flagged, and over working links the flag must go.
It makes only four requests in a round, since each brings news that would hide what the next lacks.

That last demand found a needless flag: `ready` was `behind` for every listed item that had no answer of its own, though its listing was whole. On seed 10 the test also found [bug 3044](bugs/3044-far-read-hides-conflict.md), before that was fixed.
`lab search --sites` passed 160 new seeds from 500000.
