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

A beacon has one to six words. The neighbours' positions in `link` were no use: they have only the low bits, and need a fix at both ends.

A client's callsign must be known by its own uid, or direct chat cannot find it. So that part of its report is an item, written once a session and only if it differs.

## Not done

Data packages, which need large bodies and TAK's HTTP routes. Certificates of single phones cannot be revoked.
