# Retiring names, and bases that take over

**M** marks what was measured, in virtual time unless it says otherwise. **E** marks arithmetic.

## The problem

An incident only grew. At the target's rates the catalog was full at hour 21, two crews that had filled it apart spent 24% of the air on news for ever (M), and backups filled the budgets.

Three things make an order hard. A handheld cannot be sent a million names. A version that the bases never saw must survive, even if its number is below the order's. And digests must be equal on devices that have dropped different things.

## What an order can say

| Option | Trouble |
| --- | --- |
| A list, or a Bloom filter | 280 KB a day at 4 bytes a name (E), to be kept for old disks. A false positive loses data |
| "All up to number n", as the scale study proposed | Numbers have no gaps to check. It cannot tell an unseen version from a retired one |
| The same with a sum for each owner | Exact where the sum matches. An old disk has a subset, and outdated versions, and matches nothing |
| Keep the retired versions in the digest, by a constant in the order | Earlier releases would stay level. But an edit of a retired name takes out a version that the handheld no longer knows |
| **A limit for each owner decides what is *news*. Only the bases' answers decide what is *dropped*** | Chosen |

So there are two questions, and each has one rule.

**What is compared** is a pure function of the order and the version. A covered entry leaves the digest on every device, bases too, whether or not it is still listed there. Orders only add, and an exception spares an item from a version on. So a lower version of a covered item is always covered, and no old disk can bring one back.

**What is dropped** needs proof for that very version. A pin goes only on a signed answer to a fresh token, which one base gives after both have synced their pins. A name goes on such an answer, or when its owner's covered entries add up to the order's sum. A first plan dropped names unasked. But a device that had served an unseen version could then be sent a lower one by a base.
The sum releases no pin, since a base may have lost its disk since the order was made.

The same question serves a handheld that is short of room. It is asked only then, since four holders in the field serve reads when the link is down, and two bases do not. It first asked at 45% of its budget. A crew of five refuses writes at about that, so 2 of 51 runs of its story lost a write. It now asks at a quarter, [its partners' too](bugs/2132-only-writer-is-never-relieved.md).

## The rest follows from that

| Question | Answer | Why not otherwise |
| --- | --- | --- |
| A read of a retired item | The base *recalls* it: its notice says that it is spared under this order. It is then an item like any other | Fetching outside the catalog would have needed a second path through wants, relays and doubt |
| A version that the bases never saw | They answer "unseen", and its holder recalls it. So does a base when a pin is no ancestor of what it has | |
| A base with an old or empty disk | It recalls nothing until it is *whole*: it has noted the order's plan, or its mate has found all names there | It would recall a version whose successor the handhelds have dropped |
| Who repairs a base | Its mate asks it about all that is at rest, after every restart of either, and it fetches and pins what it lacks | As partners in `holding`, they would read a million bodies every 5 minutes, and push them to the vans after 30 minutes apart |
| Who is a base | One enrolled as `NAME@all`, which its certificate proves | A budget proves nothing, and a finder could have all backups released |
| The owner | It keeps its own retired items, hidden. New writes are numbered above its limit | Every new name looks like a retired one, and must be saved with no base in reach. Without the commits, each edit would displace its parent, and a late repeat could pass a deletion |
| Records, follow-ups and TAK's events | Never covered, by their names. A draft also spares urgent items, and [what its base keeps](bugs/2173-basemap-is-retired.md) | Any crew can open a record again, unknown to the bases, and an open one must not be hidden until a link works. See [bug 2170](bugs/2170-follow-up-retired-alone.md) |
| Memory | A dropped entry leaves the log at once, and memory at the next start | About 30 tables go by an entry's index. Restarting the core in place would have put every site through a mass start each day |
| An earlier release | The order's word must be understood, so that release doubts all owners | It would serve a copy whose successor it can never learn of |

## What the search found

`cairn lab search --retire` adds two bases and up to four orders to each plan, with lost disks, old disks and splits around them. One base keeps its disk. Its own rules hold each dropped pin against the synced cards, and read each item at both bases.

| Seed | What broke | Now |
| --- | --- | --- |
| 4122 `--order` | A recall crossed a link ahead of its order. The van knew that version, then hid it, and a link tells nothing twice | [Bug 2130](bugs/2130-recall-ahead-of-its-order.md) |
| 6031 `--sites` | A recall used up the base's promise of a successor, so a site served an outdated copy | [Bug 2131](bugs/2131-recall-uses-up-a-promise.md) |
| 22011, 31167 `--sites`; 32470 | A base waited minutes for a body that its mate had | [Bug 2270](bugs/2270-base-is-repaired-late.md) |
| 31279 `--sites` | After rival orders, a site never learned of an item again | [Bug 2272](bugs/2272-rival-order-hides-an-item.md) |
| 32470 `--sites` | A base that took an order which it had not planned went on reporting what it no longer served | It reports all again |
| 1088 | An owner with an old disk kept an outdated item at rest | It asks again in each run |
| 1177 | A displaced version turned up after its item was retired, and no reader was told | Its holder has the item recalled. Notices of displaced versions are taken without their names, or a newcomer would never agree on them |
| the two weeks | A few dropped names were still in the log, came back at a start, and spoilt their owners' sums for the next order. Day 4 had 23,552 names waiting for answers | The log records each drop |
| 1206, 1396 | A guessed age of a retired version was never corrected | It moves with the others of its guess, and mates show each other a few |

**The checker** has a new state, `put-away`. Only such a span is treated otherwise: it may be answered as `archived`, it is not "ready to serve" below an earlier one, its deletion erases nothing by itself, and a device that has dropped it no longer has its measured age. The search does not ask a starting device for covered versions, and lets a handover count on the bases.

About 3,500 seeds were played, also with `--sites`, `--wide --holders`, `--order` and `--shift`. Four planted mistakes were each caught within 100 seeds: one base's word alone (in 1 seed), names dropped unasked (64), a recall by a base that is not whole (1), and no repair of a base (9).

## Figures (M)

`go test ./internal/lab/stories -run XXX -bench TwoWeeksWithOrders -benchtime 1x` plays 28 shifts in 66 virtual minutes. A base imports a million names of 5,000 owners, and four handhelds make 1,120 writes. All were saved, nobody was in doubt, and both bases list every name at the end. An order of 110 KB arrived in 3 to 4 s. That was before bugs 2132 and 2170 to 2176 were fixed. [A later run](two-weeks-checked.md) checks more.

| A handheld that starts | Heap | Log | Start, real time |
| --- | --- | --- | --- |
| Day 1, after the order | 24.9 MB | 8.4 MB | 122 ms |
| Day 14, after the order | 25.2 MB | 8.7 MB | 124 ms. The worst day took 189 |
| Day 1, before it, with half a day's names | 13.5 MB | 4.2 MB | 54 ms |
| Day 2, before it | 34.2 MB | 12.5 MB | 146 ms |
| Day 14, before it | 35.1 MB | 13.0 MB | 170 ms. The worst day took 251 |

At twice that pace, 900 names a second, doubts arose before any order.

| The scale study's rig | Before | After |
| --- | --- | --- |
| `limit`, with 499,900 names: the air spent on news | 24.2% | 0.1% |
| `fill`, with budgets of 2.5 MB and two linked bases: writes saved | 90.0%, and 72.6% in the last third | All 5,258, when asking at 45% |

`limit` needed no order. News may now list 50,000 names beyond the limit for new ones, so two crews that filled up apart come level. A catalog that is full even so rests 30 s between tries, which alone gave 0.7%.

On real processes, the pinned earlier release came back after an order. It answered `catching-up`, and served nothing outdated. Its neighbours were in doubt while it stayed.

## What is left

- Records, follow-ups, TAK's events and urgent items only grow, closed and deleted records too.
- A van that never restarts keeps the memory of every name, and stops at 4,000,000. So does a base, which keeps them all.
- An owner that has lost its disk does not get its retired items back. Each of its writes first has the item recalled ([bug 2171](bugs/2171-empty-disk-creates-a-retired-item.md)). With no base in reach it displaces that, as any disk does that is cut off from its past.
- The mark of a recall is unsigned, like all news. A finder can bring an old version back with it, until a base corrects that.
- Two orders with one number, from two copies of the office's folder, are ranked by their plans. What only the loser covered comes back, and an old copy may be served before its news.
- A device that has missed an order, or lacks some of what it covers, asks about each name: 48 to a question, in a twentieth of the air.

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### Retire what is over

An order of the office has the handhelds drop old items and deletions. Give it daily, on either of those bases:

`--owner` and `--prefix` narrow it. With `--owner`, `--stand-down` says that those devices have gone home and are not lost. One that falls silent among others still shows as `silent`. If they come back to work and then go out of reach, they show as `stood-down` until the next order, at least an hour after the last. `--out FILE` also writes the order to a new file, which `cairn retire --order FILE` gives to a site with no link.

| | After an order |
| --- | --- |
| What stays | Versions that the two bases have not both pinned, later edits, queued writes, items with a displaced version, whatever that base keeps, urgent items, follow-ups, TAK's markers, and the board's records. Closed ones stay too, since any crew may have opened one again |
| A handheld | It hides the names at once, and drops them from its log. Their memory is free after its next start, so restart a van every few days. It keeps each backup until two bases have answered for it, and keeps its own items for good, to put later writes in order |
| A read | A base serves the item. Elsewhere a base in reach brings it back into every catalog, until another order selects it. With none, the reason is `archived`, also for a name that may never have existed |
| `ls`, the map, `keep`, `ready` | They leave out what is retired, except on a base. `ready` says so |
| An old disk or export | What the order covers stays hidden. A version that the bases never saw becomes news again once a base is in reach |

- **Upgrade every device first.** An earlier release cannot obey an order, and stops the reads around it. A base refuses to draft one while it knows of such a device.
- A base with an old or empty disk serves nothing retired until the other has filled it. If both lose their disks, only their exports have what was retired, and no further order can be made.
- Sign one order at a time, from one incident folder.

## After the outside tests of 68afbae6

One rule replaced the rest: *an order covers only what two bases have shown that they keep, and a mate counts as any holder does.* "What is left" above is of that build. The options and costs are in the bugs' files.

| Part of the rule | Bugs |
| --- | --- |
| A pin rests only once both have said so, and is read back | [3001](bugs/3001-preview-ends-repair.md), [3002](bugs/3002-bases-compare-without-reading.md), [3343](bugs/3343-base-in-doubt-fills-no-mate.md) |
| A mate that is dead or leaving means "only here" | [3003](bugs/3003-last-base-is-safe.md), [3340](bugs/3340-lost-mate-is-not-replaced.md), [3248](bugs/3248-owner-of-last-copies-is-safe.md), [3277](bugs/3277-base-forgets-its-mate.md), [3280](bugs/3280-base-handover-trusts-old-word.md), [3281](bugs/3281-both-bases-safe-to-switch-off.md) |
| Nothing that is signed later, or that no base knows, falls under an order | [3004](bugs/3004-write-after-order-is-archived.md), [3005](bugs/3005-order-hides-what-no-base-has.md), [3243](bugs/3243-later-writes-fall-under-an-order.md), [3341](bugs/3341-rival-orders.md) |
| An owner never forgets a name of its own | [3006](bugs/3006-refilling-owner-forgets-retired-items.md) |

The first fix of 3003 had four holes, which a new tester found within an hour. Each was a rule of ordinary holders that it had copied only in part.

Of 300 new seeds of `--retire --order --sites` from 740000, one failed before these fixes, for a retired pin that waited too long. Five failed after them, on a build with other fixes too: four by a budget full of displaced versions (bug 1048), and one by a needless conflict before any order.
