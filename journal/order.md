# Ordering writes by what they were made over

## Problem

Of 408 recorded bugs, 159 were about order (model-labelled), and several were caused by the fix before them. The owner worked out afterwards, from clocks and
arrivals, which request had been sent first, and tried to recognise repeats that it had forgotten: by [lists of writes](history.md), by [asking its island](forgotten-writes.md),
and by keeping what a doubtful write replaced. [The outbox](outbox.md) had an order of its own. Older text could still end on top in six known ways.

## The rule

A write says what it was made over, and a repeat goes over nothing else without proof. Only a write that is known to be new takes its number from a clock.
A key with no date and no condition is refused (428), which is what lets the lists, the inquiry and the kept bodies go.

A small model of three islands, played for every story of up to nine events, ruled out the simpler rules. Each failed with one lost disk.

| Option | Story | Result |
| --- | --- | --- |
| Repeats numbered by the clock | write, edit, wipe, repeat among strangers | the old text wins |
| Counters alone | write, edit, wipe, write among strangers | the new text loses |
| One line for a disk's life | write, image, edit, put the image back, write | the edit is erased unseen |
| No second signing | write, wipe, slow clock, write among strangers | the new text loses |
| An undated key taken for new | such a write, wipe, edit, repeat | the edit is erased unseen |

The tests of `internal/order` play such stories against the real package.

## Where the build differs from that model

| The model | Built | Why |
| --- | --- | --- |
| The whole commit is fixed when a request is read | Only a ticket is: run, arrival, base and lowest number | Just after a start the tip is not known, and a board in 1970 needs its backup's clock. A replay from an old card draws a new number within the same step, so it is a duplicate and no second body under one number |
| A duplicate is displaced | A commit names its last 15 writes, at 4 bytes each | Every repeat after a lost disk would have alarmed readers ([bug 432](bugs/432-repeat-displaced-below-itself.md)) |
| A step of 4,096 numbers | 262,144, and 8,192 above a version of a burst, which is odd | See below |
| A repeat passes any tip below its base | It needs proof there too | That tip may be a later write by a slow clock, and the last release refused it |
| Without proof the higher number stays | This disk's own write is signed again if the ages agree, and stays a conflict | Wipe, slow clock, write, restart ended well in the last release. A guess never undoes a second signing, so no rulings need be kept |
| A queued write never takes a later clock | It does if its disk never knew the item | A clock that is put right after the queueing would bury it. The cost: an image, a slow clock and its correction together put a replay above an edit until the owner meets a holder |
| `restore --overwrite` is a new write | So is any restore over other live content, whatever the flag | A second restore of the same content needs the flag too, and must stay low ([bug 401](bugs/401-second-restore-buries-correction.md)) |

## The step

A repeat must stay below every new write over its base, so the numbers that it can draw are those that such a write skips. Wide steps make ties rare, but run ahead of the clock in a burst,
and a wiped owner's next write then loses.

| Step | Two repeats over one base tie | 200 edits use |
| --- | --- | --- |
| 4,096 | 1 in 4,096 | 4 s of numbers |
| 1,048,576 | 1 in a million | 15 minutes |
| **262,144, or 8,192 in a burst** | 1 in 131,072, or 1 in 4,096 over a version of a burst | 9 s |

These are computed upper bounds. Ties are likelier than in the last release, where two writes of one second tied once in a million. They need two unsaved repeats over one version, on two disks that know nothing of each other.
An owner that finds another line under its own number signs its body again, and the other is then displaced. Until the owner meets that holder, readers can get either.

One in a million cannot be had. A number must be exact in JSON, which leaves 1,048,576 for each second, and two disks that know nothing of each other can only draw.
So a million for repeats means that each edit skips seconds. With a wipe and a start taking 3 s, the quick stories of `internal/order` gave:

| Wide step | Two repeats tie | A new write ends under an earlier one, with right clocks |
| --- | --- | --- |
| 2,097,152 | 1 in 1,048,576 | yes, and with 8 s too |
| 1,048,576 | 1 in 524,288 | yes |
| 524,288 | 1 in 262,144 | no, but one quick edit skips 2 s, and a real start takes 1.7 s |
| 262,144 | 1 in 131,072 | no |

## Descent beyond eight lines and 15 writes

| Option | Why not |
| --- | --- |
| More ancestors | Only moves the bound, and a commit must fit a frame |
| Name only the lines that a known holder may have | Repairs make holders that the owner does not know |
| A list of lines, fetched by each new backup | Most of the old lists' code, and unsigned |
| **Keep one commit for every eight lines or 15 writes** | Chosen. Any saved commit that follows a body may erase it, so one answer settles the question and no chain is needed |

The owner and each backup keep these witnesses. A new backup fetches one for every 15 writes, which may leave lines out. An old version of such a line counts as displaced until the owner or an earlier backup is in reach.
The lists of earlier releases are dropped, so that goes for a version from over eight runs before the upgrade too.

## Wrong guesses

- Requests that came within 2 s were taken in the order of reading. On real processes a slow upload then erased a correction that had been sent 1 s after its head. The tolerance is now 50 ms, and only against a write that is already signed.
- Two writes from one pause were ranked by which was read last. The earlier was on top in 4 runs of 4. They now rank by when they may have begun.
- Fifteen marks seemed enough, since a repeat says that it is one. A first try that is sent again does not ([bug 510](bugs/510-resent-first-try.md)).
- A waiting write's number was not random, so a client's base could name another disk's write. The stories of `internal/order` found that.
- A signed write that a deletion passed counted as measured at time 0. One seed of 2,000 saved an old deletion over three edits.

## Size and cost

Without tests, `history`, `writing`, `holding`, `outbox`, `order` and `item` together lost about 1,500 lines.

| `cairn lab sim harbor --crews 12 --seed 4041`, one run each | miss | fresh | saved within 5 s |
| --- | --- | --- | --- |
| Before | 11.32% | 86.32% | 99.83% |
| After | 11.34% | 86.24% | 99.67% |

The second build also has the change to vouching for bugs 142 and 328, and lacks the fetching of witnesses.

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### Order

In these cases no device can know which write is the later. Both are kept, as a conflict, and readers may get the earlier.

- Every device that knew their order has lost its disk, or was off while only a wall clock ran. That includes a restored version whose writer had a slow clock, and a repeat on a wiped spare beside a finder's edit, unless its key begins with the listing's `key_prefix`, as the Go client's and the device's do.
- One is new, and the other's holders were off for longer than lay between the two, or have restarted since it was outranked. A lost disk's version then looks like a twin's later one. The new write is on top.
- One has a key, and its base lacks the other. Its request may have been held up, or two writers may have raced.
- Both waited out one pause of their device, of over 2 s, on different connections or streams, and one came in several packets or over HTTP/2. The system dates only a connection's last bytes, so that one's age is a lower bound too.

An owner that has lost its disk gets back the names of each item's last 1,000 or so saved writes, and 8 refused ones. An older write that is resent as a first try is saved as a conflict.

Two repeats over one version, saved by two disks of one owner that know nothing of each other, get the same number up to once in 131,072 times, or once in 4,096 after a burst of edits. Readers can get either until the owner meets both. Once a holder of one has had a device with the other in range for a minute, all are told of a conflict, in which `Cairn-Displaced` is the version itself. As seldom, readers are not told of the lower of two displaced versions, since its number passes for an ancestor's.
Such numbers go to repeats, restores, second signings and writes by a slow clock. So a `Range` of one of those comes whole if it has a version in `If-Range` or `If-Match`, and not `Cairn-Body-Tag`. Releases up to b5f928ba did not mark dated repeats or slow clocks.

### Displaced versions

- A discard erases the body on that device, and readers everywhere are no longer told. Other holders erase theirs only for a discard on the owner or its replacement, which signs it, so that no other device can destroy a saved version. Until then they still list it, and make no new copy of it.
