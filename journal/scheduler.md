# One scheduler

It replaces what [air.md](air.md) and [jams.md](jams.md) describe. Figures are as in [exchange.md](exchange.md).

## The problem

Nineteen mechanisms rationed the air, each added for one failure, and promises still broke with no fault at all: beside hidden senders, at
250 kbit/s, and behind one owner's folder.

## The shared clock

A quiet window needs a common phase. Beacons wait in queues for up to a second, so any averaging drifts. We took 802.11's rule for ad hoc networks: adopt a
clock that is ahead. A late beacon then changes nothing, and islands merge with no election. A device adds the least delay that it has seen its own frames take.

That failed for a reader whom the holder hears, but who hears nothing outside its own window: it never learns that it is behind. Every other beacon now goes in the
window of a neighbour that was heard out of step. The story failed 4 seeds in 100 without that, and 1 with it.

| Window | Result |
| --- | --- |
| 12% of a period; 2% | harbor, 760 s: 33.3; 33.4, and 6% more airtime |
| 12%; 6% | short harbor: 29.5; 29.3. We chose 8% |
| Queue nothing that would run into it | 30.4 against 29.9, so the queue drains into it |
| News only in the window | twice its airtime, and 30 times as many late notices, so news goes at any time |

## The turn

The design named the next speaker beforehand. Nobody knows who that should be, since each member's best plan changes with every list.

1. First a member with a higher grade simply began near the end of a transfer. In a starved crew frames take 50 to 100 ms to leave, so five began at once, and
   others took silence for the end. One frame in ten was such a false start.
2. Now that member bids in a 1 ms frame during the transfer, the others hold back, and a speaker is trusted through gaps. The miss did not move at once
   (60.6 to 60.4 at 130 s), but sitting out began to work: before, another member took over whenever the speaker sat out.

Waiting for a bid one octave higher before handing over cost 0.35, so there is no margin.

## The price

It was first the grade of what was carried. Then one reader's own transfers priced its next read out, on a channel with nothing else to do. It is now the grade of what
senders say is waiting behind.

## Crowds

Among 640 neighbours everybody repeated each report of a shortage, and the reports alone filled the channel. A few are now drawn to repeat it.

We had meant to leave custody's frames unrationed. With 55 writes a second among 112 devices their repeats jammed the channel, and Converged broke 7 times.
They now have a share once frames have to wait, and it holds.

## One reader among many

A client that read 100 random items a second raised its neighbours' miss from 5% to 70%, since a device's reads were taken for its whole group's. Each device now counts for
at most four times the median that beacons show, both in what its neighbours learn and in what it asks for.

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### The air

Every frame passes through one scheduler, `internal/core/transport/air`. Its settings follow from the channel's rate and the number of neighbours.

- **Periods** last 0.5 s, or up to 2 s on a slow channel. Beacons carry a shared clock, and whoever is ahead is right, so islands that meet agree at once.
- **Windows.** On busy air, copies and writes pause for the first 8% of each period, when beacons go. Every fourth window is a **hush**, before which all bulk senders let their queues run dry. It lasts 60 ms at 2 Mbit/s, and on busy air lists and custody's talk wait too, so that a device beside hidden senders hears and is heard.
- **One voice.** Each piece carries its **grade** and that of its sender's next transfer. Among a group's members, or any devices with the same listeners, only the highest grade sends. One with something better bids, and takes over when the transfer ends. Among over 128 neighbours all share one voice.
- **Classes.** A lower class gives way to any higher one in earshot. Copies go ahead of placing that has no deadline, unless it is for a missing partner or is an owner's lost item, in one period of 4, and only those periods set their price. Copies and moves come first of all in one period of 64, or of 8 while repairs have time to spare. While repairs fill the air, thirds for sound holders leave that period to them.

| Class, highest first | First within it |
| --- | --- |
| writes; urgent items, up to a tenth of the channel, go before the large ones | the owner that has sent least lately, and waited longest |
| news, to which repairs give way only in its own share | |
| repairs | the least time to spare. Up to four go at once while senders out of earshot take the air |
| a starving reader's item; thirds for a missing partner; an owner's lost items; then handovers and moves | the most risk per byte |
| copies | the most reads saved per kilobyte |

- **Needs.** Writes, repairs and news each state so many frames by such a time. If a need would take over half of its time, copies within two hops leave it that many frames. Repairs that take over a tenth of their time left are *endangered*, and get room for four hops.
- **News has a share that nothing else can take.** While a gap is overdue, or notices have waited 3 s, each hush within two hops lasts its whole period. That quarter of the air carries only news and beacons. The radio's queue always has a place for them too.
- **Refusals.** A write is refused before it is signed if the writes of three or more owners rank ahead of it and leave it no time, unless it is urgent. Beside endangered repairs, writes of over about 20 KB are admitted for a 32nd of the channel, and those already signed get a tenth.
- **Lossy air.** Where even the closest links lose frames, a write that a client waits for repeats its messages up to four times as often, and sends the pieces that this loss will take.
- **Backing off.** Between groups, carrier sense gives equal turns. So once its frames have to wait on busy air, a copy of under half the usual worth keeps only a share of the periods in proportion, and a tenth at least. Idle filling, moves, and the copies of a group that is on its own keep that tenth. Such a group does not count a wait for pieces that it hears. A device whose writes go on taking over a fifth of the channel keeps four periods in ten for them, notes aside. All but the worthiest fetching ahead pauses along the way of a read that may wait over 6 s.
- **Shares.** Lists of wants have a tenth of the channel, and urgent wants a third of that. A few of the worthiest are told every 10 s regardless. Once frames have to wait, all of custody's messages count against one share of 15%, and those that are not answers wait for it, up to 3 s.
- **Jams.** Among over 18 neighbours, talk that takes 18% of the channel begins a jam, and at 40% it is full. Reminders, urgent wants, relayed audits, challenges and answers to greetings are then each held to a share of 3% or less for the whole neighbourhood. Questions slow down, and repairs go one at a time. News, claims and calls go as before.
