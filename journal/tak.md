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

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### What becomes of an event

| Event | On this device | Elsewhere |
| --- | --- | --- |
| Marker, shape, route, any other | stored in the outbox, and then sent on | the item `tak/UID`. It stands until it is deleted, whatever its stale time |
| Chat and its receipts | the same | added to a log |
| Emergency, its updates and its cancellation | the same | an urgent item. A cancellation takes it off the map and the page's banner |
| Deletion | the same | replaces its target, so a late client deletes it too |
| A client's own position | sent on at once | goes with the device's beacons. Its callsign and team are an item |
| A measured track, such as an aircraft's | the same | one item every 10 s, in turn among all tracks, and none while events wait in the outbox. It lapses as its sender said |
| One that only repeats what stands | not sent on | an item, since a crew beyond a split may have said otherwise |
| One that comes back from a gateway | dropped | |
| A broken or cut one, one of over 200,000 bytes, or one that the outbox has no room for | its sender gets a chat message with the cause | |

A track has a type in `a-`, a `how` in `m`, and none of `<archive>`, `<creator>` and a link's `production_time`. The first report of one that holds for a day is stored at once.

An event for named contacts goes only to their clients, whenever they connect. `All Streaming` means everybody. Its item can still be read by every device.

What has reached a device is stored even if its sender hangs up or the device is stopped. Of an event's writes that wait in the outbox, the first and the latest stay. If the outbox refuses one later, all the device's clients get a chat message.

A feed of repeats takes turns as tracks do. Those that wait in memory are stored at a stop, or when another device's earlier word arrives. An emergency's wait at most 10 s.

### Chat

A device adds its clients' messages to one item, `tak-chat/HOUR/ID`, which is a stream of events. It begins another each hour, at 64,000 bytes and at each start.
A client gets each message once on a connection, and another text under the same uid as a further one. While a log's latest version is out of reach, a new client gets the messages of the version that the device still has, if any.

An earlier release reads no logs. So for a day after word of such a device, messages go as items `tak/UID`, which every release reads. One that turns up later gets the logged chat once it is upgraded.

### Data packages

Photos and files travel as data packages. Clients look for them on the stream's host, at port 8443 with TLS and 8080 without, so give `--tak-packages` that address.

| A client | The device |
| --- | --- |
| uploads one: `POST /Marti/sync/missionupload`, or `/Marti/sync/upload` as iTAK does | queues it as the large item `tak-packages/SHA256/FILE` |
| asks whether it must: `GET /Marti/sync/missionquery` | gives 404 unless the package is its own item |
| sends it to contacts: the event `b-f-t-r` | makes the package its own item, if it holds only another's. That of each receiver first fetches the package, for as long as that client is connected. It then passes the event on with its own URL, unless the client has already confirmed it. If a try fails once the offer is 30 s old, the client gets a chat message with the cause |
| lists them: `GET /Marti/sync/search` | gives all that it has heard of, but for those last marked `private` by `PUT /Marti/api/sync/metadata/SHA256/tool` |
| fetches one: `GET /Marti/sync/content` | waits while it keeps coming, and checks its hash. One that is out of reach gets 503. A second try goes on where the first ended, and takes `offset` or `Range` |

A package of over 16 MiB gets 413. One that is no whole ZIP file, or has another hash than was given, gets 400. Its sender also gets a chat message with the cause.

### Where crews are

Each device passes on where the others last had a position, and their batteries. `cairn status` and `devices` in `/v1/status` list them, with or without TAK. Those of another site reach only the ends of its links. A position is good to 2 m, is not signed, and outlasts a lost fix and a restart.

TAK clients see each other device there: as the clients that are connected to it, or else by its name. After 5 minutes without word it is stale. So is a client that has left, which stays where it was last shown.

A device without gpsd takes its position from its TAK client, or from `PUT /v1/position?at=LAT,LON`. That counts as `here` for 30 s. `cairn node --withhold-position` keeps the position out of all beacons. Items still have the places that their writers give them, and ATAK puts its own in every chat message.

### Limits

- Protobuf and Data Sync missions are not offered. A private package can still be read by every device, and stays until its owner runs `cairn rm`.
- Two uploads and two downloads run at once. One that stands still for 30 s is ended.
- A device serves 64 clients at once, and keeps all TAK items that fit a keep. Its keeps stay when `--tak` is taken away.
- Every uid but a chat message's is an item for good, each track included.
