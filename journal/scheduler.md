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
