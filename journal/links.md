# Links over IP

Every real response has a base and a few satellite terminals, and Cairn could use neither. Bridging two radios over IP made a far van a group member, and gave it backups.

## Where a link lives

| Option, weighed on paper | Trouble |
| --- | --- |
| Tunnel radio frames | The far end is a neighbour. Beacons, erasure codes and hushes cost a metered link for nothing, and a stall makes every frame stale |
| A process beside the node, on `watch`, export and import | No simulator plays it. It cannot raise doubt, so a link that is behind breaks Converged unseen. Imported ages are lower bounds |
| **A state machine in the core, over any reliable stream** | Hooks in news, presence, exchange and custody, each in a file `afar.go` |

TLS over TCP is the standard library's, and passes more firewalls than QUIC. Its one stream holds news behind bodies, unless few bytes are under way. Hence the link's own acknowledgements, which also time the round trip.

The first window halved whenever the queue passed 0.4 s, and began at 4 KB. It carried 53 of 64 kbit/s, and 20 KB took four round trips, so a read from three hops away missed. Moving it in proportion, from 10 KB, mended the second.
It did nothing for the first, and my guess had been wrong: a base's wants lapsed while they waited their turn, and then rested as if nobody had the item. With that mended the link carries 63.9, with or without `--link-rate`.

## Catching up after an outage

| Option | 40 edits | Trouble |
| --- | --- | --- |
| A cursor into a log of changes | not built | The store has no such numbers, and a wiped or old disk at either end makes a cursor lie |
| **A queue for each far end, in memory** | 1,800 bytes | Lost at a restart |
| **Sums over ranges of keys**, when there is no queue | 7,600 bytes among 1,000 items, 9,700 among 3,000, 10,600 among 100,000 | Sorting 100,000 keys holds the node for 20 ms |
| A rateless invertible table | not built | An edit is two differences of about 22 bytes, times 1.4 or more. That is better than ranges, but an empty catalog would be a special case |

The figure for 100,000 is from two cores with no radio, up to the last notice. The others are from the story `TestLinkGoesOnAfterAnOutageAtTheCostOfWhatChanged`.

## Doubt

A working link joins two islands, so one that is a minute behind must stop old copies from being served. Each end says how old the head of its queue is, and the other treats that as a gap.

- **Passing on how far behind one is** would go round a ring for ever, each end waiting for the last. The radio's alarms are renewed only by their origin, so those cross instead.
- **Always heeding the far end's alarm** is sound. But one van that comes back on a thin link, with a day of news to fetch, would then stop the whole incident. So an end that owes the other news of over 10 s ignores its alarm. That broke Converged, so it now goes by the quotes that come with it ([bug 661](bugs/661-ignored-alarm-hides-an-edit.md)).
- **A slow link beside a quick one** would always be behind. So each end also sends its digest, and a catalog that includes it is level whatever the queue says.
- **New names** at first had no deadline, if a comparison showed that the far end lacked them. But they can outdate copies beyond it ([bug 687](bugs/687-empty-base-hides-edits.md)), so all news has the deadline.

## Wants

Wants could have carried a count of hops, but the radio would lose it between two vans of one site. Halving the worth on each link needs no field. That alone let a dead want circle a ring for minutes ([bug 663](bugs/663-want-circles-a-ring.md)).

Playing the stories on 25 seeds found two faults that the first seed had not:

- A crew that is alone, and knows its members' inventories, tells no want that none of them can meet. So an owner with an empty disk never asked its van. A linked device now sets the sign bit of the floor in its inventory, and counts as a way to other groups. No other device's bytes change.
- A read with `wait=0` on a van gave up the item, and so ended the wait of a read beyond the link.

A read of 20 KB over six lossy hops and a link misses its 5 s on 13 of 300 seeds. Over the same six hops with no link, it misses on 10.
In the one that was traced, the item was across the link at 2.8 s. The next relay lacked six pieces, said so once, and did not ask again before the deadline.
So the miss is the radio's, and the story that holds a read to 5 s has no loss. Another plays the lossy hops with a patient read.

A model's run of real nodes had a far read refused early (its number 684). Its script has since read all notes, and `TestLinksBringANoteThatHasJustBeenSaved` plays the same. The cause was not traced.

## A base

It needs no option: a linked device whose budget holds the catalog fetches it all. A flag would have needed a column that `devices.csv` lacks. Filling any free room would have spent 50 MB of every van's metered link.
`--no-radio` is a flag, so that a forgotten `--interface` stays an error.

Word of devices crosses links, but is not passed on by radio unless a disk is lost. Beacons have two places for word, and 4,000 far devices would take them all.

## `export --since`

It takes earlier exports, not a time. By age, a version would be left out that was written long ago and has only now reached the device. A cursor would not outlast a restart, or carry over to another device.

## `region`

Each site is drawn as a harbor of its own, and their operations are merged. Drawing a site of one crew never ended, so each has two at least.

At 12 crews, links cost a site's reads of its own items 0.3 points, and took those of other sites' items from 93.6% missed to 17.7%. Four of 150,000 reads were refused as `catching-up`, and five without links.
Most of the remaining misses had no copy in the reader's island. [The run of 3,200 devices](region.md) has its own entry.

The fixes of bugs 661 to 663 and 687 together took that run's miss from 1.43% to 1.52%, with no promise broken. That is one seed, so it may be chance. A run of `small`, which has no links, wrote the same records before and after.
