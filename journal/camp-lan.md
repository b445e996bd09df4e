# Stocking devices over a camp's LAN

Over a LAN where `curl` got 300 Mbit/s, a link filled a device at 12. Of 120 devices, 44 were stocked in 200 s, and each radio meanwhile sent 730 kbit/s. Every device also needed the base's address.

Real figures are single runs of an outside test bed: nodes in namespaces, crews of six on a radio, items of 100 KB, and a base that sends at 300 Mbit/s. The machine's load was 70 to 130 on 32 cores, so the base got under half of one.

## Who is a base

| Option | Verdict |
| --- | --- |
| Whoever's budget holds the catalog, as on other links | Not built. At an incident's start that is everybody, and a base that is outgrown would drop its links |
| The roomiest device, whatever it is | Not built. While the base restarts, a handheld would get hundreds of links |
| A flag | Not built. One more thing to set, and to forget |
| **No radio, or a budget of 1 GB; all link to the roomiest** | It does not change during a run, so the checker can know the star. A second base links to the first, and takes over from it |

Bases announce themselves, and devices send nothing, so a camp of any size costs each base two multicasts a second in each family. An announcement is a hint. The old link ends only once the new base has said hello, so a recording or a revoked base breaks none.
The dialler names a second protocol in its TLS handshake, which tells the base that the link is of the LAN. Such links are not remembered when they end: hundreds of queues of news would grow all day, and a start would wait for devices that are in the field.

## The limits, each alone

Each row is a story in `lan_test.go`, with that one remedy taken out.

| Limit | Remedy | With | Without |
| --- | --- | --- | --- |
| Bodies were thrown away while 2 MB waited for the disk | They wait, and no more are asked for | a base takes 40 MB | not in a minute |
| A base dropped its list at such a moment | What to fetch is judged by `RoomSoon` | 40 MB within 12 s | not in 12 s |
| Met asks were remembered | They are forgotten once the body is stored, at a base or when places run short (bug 1970) | a base takes 9,000 notes | not in a minute |
| 64 links | 1,024, found by maps | the work of 300 within 12 s | not in 12 s |
| A base asked every link that had heard of the owner | It asks the owner's | at most 240 wants for 120 items | 2,326 |
| What a mate held was left to the radio | The base goes first | no body by radio | 2.2 MB |
| Thousands of keeps were looked over once a second, for 128 asks | Those that had no place stay in a queue | 9,000 notes in 2.8 s | 4.8 s |
| A device with no neighbour had no wishes, and others 600 in 6 s | At camp they are ranked again when half have come | 22 MB within 15 s | not in 15 s, without either part |

To ask only for the 2 MB that the disk can take was not built. Asks for items that the far end lacks would hold that room.

## What only the real bed showed

The simulator charges nothing for the processor, and its LAN has one queue. With the remedies above it was content, and 120 real devices collapsed.

| Build, 120 devices of 50 MB | Mbit/s | Their work is at the base in | Bytes sent for each kept | Radio, kbit/s each |
| --- | --- | --- | --- | --- |
| A step for each packet, and a window for each link | 110, then under 10; stopped | 39 of 600 in 100 s | | busy |
| One window for all, fewer passes over the claims | 130; stopped | 538 of 600 in 50 s | | |
| Buffers reused, and a base keeps Go's own threads and collector | 185 | 28 s | 1.23 | 91 |
| **All waiting packets in one step; keeps pass fills; silence is no lack** | **254**, `curl` 199 | **13 s** | **1.04** | **7** |
| The same, 2 devices of 200 MB | 262, `curl` 213 | 1.4 s | 1.01 | 19 |
| The same, 258 devices of 5 MB | 207, `curl` 232 | 18 s | 1.17 | **47**: bug 1850 |

- The first device's window grew to megabytes. When the crowd came, that took over 15 s to drain, and the link was given up.
- With one packet for each link in a turn of the lock, the devices took the base's delay for a queue, and their windows shrank.
- Devices that had their keeps went on to fill free room, at the cost of those that had not. In a story, a keep beside five such fills takes 4.8 s, and over 10 without the remedy.
- The wrong guess was that a second without a piece means that the base lacks the item. Under load it means that TCP is waiting, and all 128 asks then went to the radio: 1.3 MB in a story. Now the base must have been heard since, with no body under way.

## Left

- A device still floods by radio the news that it has from the base, since a neighbour may not be plugged in. That is 46 KB for 2,000 items, and nearly all of the 19 kbit/s above.
- Wants that were told before the cable went in stand for up to 20 s, and are answered by radio.
- A base whose disk is slower than its LAN holds up to 1,024 bodies in memory, and then gives up the oldest.
- A network that passes no multicast needs `--link`, which is not stocked in this way.
- A finder who changes the program can announce 64 better bases, and so hide the true one.
- `lab run` does not play a LAN.

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### At camp

With `--lan`, a device finds the base on a cable or an access point, over IPv4 or IPv6. It hands over its work, and is stocked at that network's speed. Its radio fetches only what the base lacks, and what a read waits for.

A device with `--lan` announces itself as a base if it has no radio, or a budget of 1 GB or more. All link to the one with the largest budget, and to the next within 5 s of losing it.
The network must pass multicast, and UDP and TCP port 7441; with `--link-listen`, a base takes its links at that address. Do not use a metered network, since `--link-rate` does not apply.
Beside a radio the interface may come and go, and being away from camp is no risk. The `lan` line of `cairn status` names the base, or says why there is none.
