# TAK clients, and where crews are

**Problem.** Task forces carry ATAK, which could not connect. Any client may edit any event, while an item has one writer. And each phone reports its position every few seconds, which as items would be 100 writes a second at 640 devices, against `harbor`'s 2.

## Whose edit stands

| Option | Verdict |
| --- | --- |
| Follow-ups to the first writer's item | Two sides of a split can both be first, and a client does not know who was |
| The youngest item | Ages are right only within 2 s, so devices could disagree for good |
| A counter in the content type | Agrees everywhere, but a client would get an event older by `time` than the one that it has, which it may ignore |
| The event's own `time`, raised above all that the device has seen of it | Chosen. It is a hybrid clock, and the clients' own rule agrees with it |

A deletion is such an event too. A Cairn deletion would remove only one device's word, and tell a late client nothing.

**Loops.** The mark in `_flow-tags_` holds the event's time. A bare mark would drop a real edit from any client that keeps unknown details.

## Positions

| Option | Air for each device | Verdict |
| --- | --- | --- |
| An item for each report | a handshake, a notice and a flood | Far beyond the channel |
| A message kind of its own in beacons | about 12 bytes a word | A second gossip beside that of `presence` |
| Riding on the words of `presence` | 8 bytes a word, and 8 for the sender | Chosen |

**Price.** `harbor --seconds 240`, seed 1, was run with positions and batteries, and with a build that leaves them out of every word.

| | Beacons' share of the used air | Miss |
| --- | --- | --- |
| with | 2.525% | 42.02% |
| without | 2.474% | 42.08% |

That is 0.05% of the air, or 0.1% of what is read. At 13% for a point of miss it costs under 0.01 points, against a limit of 0.2. All beacons together cost about 0.4. The misses are those of caches that are still filling, and one pair of runs cannot show so small a change.

A beacon has one to six words. The neighbours' positions in `link` were no use: they have only the low bits, and need a fix at both ends.

A client's callsign must be known by its own uid, or direct chat cannot find it. So that part of its report is an item, written once a session and only if it differs.

## Data packages

The requests, the fields of a search and the receipts are as ATAK's public source has them (`missionpackagemanager.cpp`, `MissionPackageQueryResult.java`). It fetches an offered package at once, tries a set number of times, and then reports failure for good.

| Option, judged on paper | Verdict |
| --- | --- |
| Packages under `tak/`, which every TAK device keeps | One photo of 4 MB would take 20 s of air in every crew, and 8% of every budget |
| Pass the offer on, and fetch when the client asks | The offer overtakes its package, and the client's tries end long before a split does |
| Hold the offer until the receiver's device has the package | Chosen. Only those who are to get it pay. The receiver is not told that something is on its way |

Whether a package is private comes in a request of its own, after the upload. It is an empty item, since a new type on the package would be a second large write.

ATAK gives every receipt its own uid as the event's. As items they would have replaced one another, so a receipt is named by its offer and its client. That also keeps a replay from offering a package twice.

The port is a flag with no default, or two nodes on one machine could not both start.

## Shapes on the map

Events were only points there. With their shapes a second fault would have shown: a route that another device had deleted or moved stays an item of its first writer. The event's time is now in its item's type, for 11 bytes of news, so the catalog alone says which stands. Reading the other items would have failed just when they are out of reach.

ATAK gives a route the point 0,0, so it had no place. It now gets that of its corners.

## Not done

Certificates of single phones cannot be revoked.
