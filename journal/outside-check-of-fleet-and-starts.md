# An outside check of chat logs, the fleet, joint starts and far reads

The tester wrote none of these. Each device was a real process in a network namespace of its own. A bridge stood for each island, and links ran over TCP. Scripts recorded what TAK and HTTP clients sent and got.
The machine was busy and the air lost nothing, so no time here is a measurement. No device's wall clock was stepped, and the page was only read.

## Chat

The manual promises that what has reached a device is stored, that a client gets each message once, also if it connects later, and that one for named contacts goes only to them.

| Trial | Result |
| --- | --- |
| Chinese, Hebrew and emoji, XML's own signs, 180,000 bytes, a message for one contact | right |
| A lone device queues ten, and joins; a lost disk | all once, in order |
| A stop just after 400 messages | all once, in order. It took 10 s |
| Several texts under one uid, and one after a deletion | **dropped: [2190](bugs/2190-chat-under-a-used-uid-is-dropped.md), fixed** |
| An old disk with writes in its outbox | **its own clients lacked six of ten: [2191](bugs/2191-old-outbox-hides-later-chat.md), fixed** |
| The same, but it first meets only a stranger | all ten everywhere |
| A split, with news of a log but not its body | **a newcomer gets none of that log: [2194](bugs/2194-superseded-log-hides-earlier-chat.md), open** |
| A device of 7df07213 joins | both ways work from then on. It shows no earlier logged chat, as the manual says |
| A program reads `tak/UID`, as 8756eff2's manual says | **`unknown-item`.** The logs were kept even so, and such programs must change |
| A client's clock steps by an hour | none lost. Messages that come together are sent in the order of their times, so a live client too may see them swapped |

[Content types](bugs/1622-content-types-never-freed.md) stayed right for 70,000 items through a full table, edits, a rewrite and restarts. That ran on the store alone, and is now a test.

## The fleet

Its promise is that nothing unknown looks well.

| Trial | Result |
| --- | --- |
| A kill at each of two linked sites | `silent` at the base within 90 s, and still after the base restarted |
| The same, and all of that site restarts | **`well` for minutes: [2193](bugs/2193-forgotten-far-device-looks-well.md), fixed** |
| A link goes down | `unheard` within 75 s |
| Twins at two sites, and at one | `twin` within 25 s |
| Revoked, replaced, revoked again; stopped; wiped; never started; an earlier release | right |
| The post restarts | nothing is `well` until it is heard of |

A post that has just started takes the age of a first word for that device's usual pace. So one that had been dead for 63 s was still `well` there. That stays within the manual's 5 minutes. A device whose battery is unknown is `well` too.

## Devices that start together

Twelve devices had 24 notes. Then the owner edited them all where only one other could hear it, and two more wrote 7,000 or 9,000 items while eight were off. Those eight then started together with the owner, beside the two.
The owner had an old or an empty disk. The edits' only holder was starting too, or level. In a third of the trials the two level devices could not hear it, and in a third three starters had empty disks.

| Build, air | Trials | Reads served | Of those, while joining | Outdated | Writes on an outdated condition that were saved |
| --- | --- | --- | --- | --- | --- |
| 49051834, 500 kbit/s | 12 | 2,485 | 590 | 0 | 0 of 344 |
| With a2ab2606's change, 250 kbit/s, long names | 12 | 2,173 | 2,173 | 0 | 0 of 273 |
| c7b0e1e0, the same; only with a hidden holder or empty starters | 6 | 1,036 | 1,036 | 0 | 0 of 138 |

Nine starters on clean air are far from the dozens in a jam that the rules are for.

## Far reads

Two sites of three devices in a row had a base between them. An owner at one edited 12 items, and four devices elsewhere read them with no floor. About every 22 s one to three devices came back with an old or empty disk, the base, vans and owner among them, or a link was cut for 30 s.

| Build | Reads served | Wrong bytes | Longest that an outdated copy was served in one island | Writes on an outdated condition that were saved |
| --- | --- | --- | --- | --- |
| 49051834, no home sites | 3,403 | 0 | 0.4 s | 0 of 117 |
| 541e8380, home sites | 2,430 | 0 | 0.3 s | 0 of 80 |

Reads during a cut were not judged for age. No device had a position, so no read was guided towards an owner's place.

## The numbers of bug 1990

This was done by reading and arithmetic. [That fix](bugs/1990-second-displaced-version-untold.md) makes two writes no likelier to draw one number: a line's place in a step is still random, and no line outlasts a run. Two things do change.

- Ties come together. Two lines with the same place tie at every step that both write in.
- A line's name has 31 free bits, of which 17 are its place. So two bodies with one number also have one line once in 16,384 times, where it was once in four billion, and the checks that compare lines then miss the tie. In all that is one pair of forks in two billion, about twice the old chance that two lines had one name.

## The changed tests

All from 7df07213 to b1239989 were read, but for those of retirement. They are as strict or stricter, except for these.

| Change | What it lost |
| --- | --- |
| 83a920b9 replaced the test of types | Its restart, and the only test of a full table. Both are back |
| The black box keeps a place only after a verdict (1981) | It is sound, but once one write of an item has ended without a verdict, no later one tests the keeping of a place |
| 875d803f removed the model of news | Its exhaustive search. Nothing replaces that for the new rules of claims and starts |
| `no-warning` in place of an empty stderr (2003) | Only lines of progress |
| The black box over a mesh | It is new, but its load begins 13 s later, so it does not test a mesh's start |
