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

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### What a link carries

| In this order | |
| --- | --- |
| messages about backups, and the notes that a device with no neighbour saves | They get up to half of the link while anything else waits |
| revocations, and news of versions | The news of an urgent item goes first, then the oldest |
| word of displaced versions | It gets up to a quarter of the link while news waits |
| the writes and repairs of a device with no neighbour | |
| urgent items | |
| items that a read waits for | The shortest first. A far end that lacks one fetches it by radio, or by its other links. Large bodies yield to these for 5 s, and then get half of the link |
| items that are kept, outdated, or likely to be read | The most reads saved per byte first |
| all that a base lacks | Large bodies last |

An edit crosses as a delta if it can. After an outage the link sends only the news that has waited, and a body goes on where it stopped if that was under ten minutes ago.
If either end has restarted, the two first compare catalogs, at a cost that follows their differences. That too goes on where it stopped. Figures has the bytes.

Links also carry word of devices, so a base's status says when and where each was last heard of, to within about five minutes.

### Read `cairn status`

**Only a link's two ends show its state.** In an outage, other devices serve the last version that reached their site, with its age, and show no risk.

| State | Means |
| --- | --- |
| `up` | The far end's news is here within seconds |
| `BEHIND` | News has waited that long for the link. **From 40 s on, the sites beyond it are in doubt**, and refuse most reads with `catching-up` until it has caught up. `older=ok` still reads them |
| `DOWN` | The sites are islands, and each goes on with what it has. A risk gives the cause. An outage is noticed within 20 s. A listener remembers who has dialled it across restarts, until it has run for a day without them |

| Cause | Do |
| --- | --- |
| `connection refused`, `i/o timeout` | Check the address, the firewall, and `--link-listen` at the far end |
| `answered and ended at once` | Start the node behind the port forwarder |
| `the handshake stalled` | Check the far end, and that the path carries packets of 1,280 bytes. A link sends none larger |
| `lookup` | Check the name. Once it has been looked up, a link does not wait for a name server again |
| `it is no device of this incident` | Enrol both from one folder, or check the port |
| `hung up at once` | The far end knows this device to be revoked, or cannot work with its release |
| `a round trip takes over 2.5 s` | Use a better path |

`GET /v1/status` has the same under `links`, `base` and `lan`. The metrics are `cairn_link_up`, `cairn_link_behind_seconds`, `cairn_link_round_trip_seconds`, `cairn_link_news_to_send` and `cairn_base_lacking`.

### Security

A link is TLS 1.3, and each end proves that the incident has enrolled it. A stranger learns only the name and public key of the device that it calls or answers. A base's announcements are encrypted, and any that are forged or malformed are counted as `announcements_dropped`.
A revocation crosses every link before anything else, with the new radio key. A device that has it drops its links to the revoked one at once, and takes no new ones. A list of thousands of names takes about a minute on the slowest link, and new links to devices that lack it may have to wait for that.
So import it at the base first.

### Limits

- **No valid run of real processes has served a whole large incident.** Some stuck news still puts all sites in doubt. Figures has the run of 3,200 devices.
- Links have run over loopback and between the lab's machines, but over no real satellite.
- A read from another site takes at least a round trip, and its bytes at the link's rate. One that misses still brings its item, so read again.
- An idle link takes about 0.8 kbit/s both ways together, or 9 MB a day, and one whose far end is down about 12 MB. `--link-rate` limits the rate, not the sum: sites that read each other's items keep a link full.
- A link that is slower than the news keeps the sites beyond it in doubt for good. News takes 25 to 60 bytes a write. Take such a link down, and use couriers.
- A base that starts on an empty disk needs the whole catalog, and the sites can be in doubt until it has that. Up to eight links share the work, and a slow one holds up no other. A site that first joins with many items of its own causes the same doubt.
- Each link can put an age out by half of its round trip. Where that adds up to over 1.5 s, a young age is marked as a guess.
- The time since a far item was checked is its age, since its owner's word does not cross a link.
- Twins at linked sites notice each other, and may sign until then. That took up to 20 s at or beside the links' ends, 30 s from three hops away, and 90 s from thirteen. A standby base needs a name of its own.
- A backup that is carried to another site counts as lost after 30 minutes, and is made anew.

### Links

A link is a state machine like the rest, over any connection that is reliable and ordered. Its far end is no neighbour, so the radio's scheduler, groups and gaps never see it.

| Part | How |
| --- | --- |
| Pace | Every packet is acknowledged, and no more are under way than make a queue of 0.4 s on the way out. A packet that leaves alone shows what the path itself takes. So what goes first is chosen late, and news never waits behind seconds of bodies in the kernel |
| Ages | Each packet has its sender's running time, and the quickest round trip relates the two clocks. A notice that has sat in a stalled connection keeps its age |
| News | Each end keeps a queue of what the other is owed, also through an outage. With no such queue, they compare sums over ranges of keys, an eighth at a time. The links of an empty device begin at different eighths, and compare again when they only repeat each other |
| Doubt | Every 4 s each end says how old the head of its queue is, and sends its digest. Unless the digest shows that the news has come another way, that age counts as a gap's does, also while a broken connection's successor is slow to work. An end that is behind names the owners in its queue, and gets claims as a neighbour does. All claims cross |
| Shares | A base enrolled for all sites leaves other sites' news out of a van's queue (`core/catalog/sites`). Word of such a **feed** goes round with every state, and counts until the base's beat has not risen for a minute. Whoever has it withholds another site's version, unless that is under 55 s old, until that run of the base has **answered** for it. The answer promises the first successor, so it needs no timer, and anybody may pass it on. Questions go hop by hop towards the freshest beat |
| Wants | A linked device says so in its inventory, and its neighbours then take it for a way to other groups. It asks for what they want and nobody in reach holds, first on the link that brought the news, or on those that have told of its owner. If those bring nothing for a second and two round trips, a waiting read asks all. A reader beside it counts on that for the items of owners that are not near. The far end seeks that by radio or on its other links, at half the worth. A want that an idle link has not met is not told again at a lower worth for two minutes, so none circles a ring |
| At camp | A device asks a base on its LAN for everything, even for what a neighbour holds, and tells no want by radio unless a read waits or the base has passed it over. Bodies wait for a disk that is behind, and no more are asked for. The base's links share one window, in which keeps and reads go before the filling of free room |
| Holders | Custody's messages cross, so an owner that has lost its disk settles its history with holders at other sites. A device with no neighbour gives a write to a far end whose link is not much slower than the others. Word of devices reaches the far end, but only a lost disk is passed on by radio |
