# Links and groups

## The problem

Crews stand 140 m apart at a rally point, with a radio that reaches 150 m, so nearly every device hears other crews.
Standing still, they cannot be told apart by velocity. Groups must still form within half a minute, and then hold
while edge links flap.

All trials ran the link and group code alone on the lab's radio, with a beacon every 4 s and bursts of other traffic.
Unless it says otherwise, a figure is from 20 minutes of seed 1, with harbor cut to its first 20 crews.

## Labels, with no leader

Each device takes the label of the neighbours that it has kept closest to. A leader's crash would regroup everyone,
and purely pairwise membership gives members different lists, which rendezvous hashing pays for. Neither was built.

On harbor with a fix, groups matched the crews 20 s after a cold start (precision and recall 1.00). Without a fix they
matched at 30 s (1.00 and 0.99). In the whole node, whose channel is saturated from the start, the mean group had 16.0 members
at 30 s with a fix. Without one it had 7.7 at 30 s, 13.0 at 60 s and 15.4 at 90 s.

| Tried | Result |
| --- | --- |
| Bond averaged over the later half of the time since the start | Crews that worked side by side merged: precision 0.71 at 300 s, 0.86 changes a device in 10 minutes |
| Bond averaged over all of it, and links that must last 5 minutes instead of 1 | 0.97 and 0.38. Kept |
| A fit of 0.7 to join, from 0.6, with stricter support and merging | Changes on waypoint fell from 2.0 to 1.3; harbor did not move. Kept |
| Dropping a member whose link is unlikely to last 2 minutes | Members still connected after a minute rose from 96.1% to 97.5% on all of harbor, and from 50% to 61% on waypoint. But it dropped true members in two tests, and changes on waypoint without a fix rose from 3.5 to 5.0. Not kept |

Tests found two holes. Crews that began together kept one label after parting, and became one group whenever they met:
now the part that lacks the lowest ID derives a new label. And a crowd of 144 left a device alone, beside labels that were full: now
groups merge only if they fit, and half of an overfull one leaves.

## Closeness without a fix

Closeness was first a link's quality as a share of the best link's. With 30% loss on every link no groups formed at all (mean size 1.0),
because the best of many noisy estimates is near 1 however much is lost. The yardstick is now the mean quality of the
links that have been closest in the past, and more noise is forgiven when that is low. The mean size is then 14.9.

This has a price. Under random waypoint no link is really close, so the bar sinks, and changes without a fix rose from 1.5 to
3.5 in 10 minutes. Crews on a bad channel matter more.

## How long a link lasts

The first estimate was a life table by age and present bond, times a guess from the course. On waypoint it was no better than
always giving the base rate. Links grow distant before they break, so the breaks were booked to the distant class and
close links seemed immortal. Now each link's condition is noted every 15 s and its fate is booked to those notes.

Brier score of the chance of lasting a minute (lower is better):

| | Base rate | First (89cdab8^) | Now |
| --- | --- | --- | --- |
| harbor, fix | 0.237 | 0.139 | 0.113 |
| harbor, no fix | 0.237 | 0.159 | 0.140 |
| waypoint, fix | 0.246 | 0.239 | 0.149 |
| waypoint, no fix | 0.246 | 0.261 | 0.215 |

At 5 minutes on waypoint it is still worse than the base rate in hindsight (0.099 against 0.079).

## Quality

Against the radio model's delivery at the true distance, collisions apart, quality is off by 0.10 (root mean square) with a fix and
by 0.19 without. Of links rated 0.8 or more, 0.1% and 2.8% really deliver under 0.6. Other memories and weights moved the error by at most 0.015.
Without a fix, one beacon in 4 s is simply little evidence.

## What groups foretell

`BenchmarkForesight`, on all 640 devices: the percentage that has a good link 1 and 5 minutes later. Others are
neighbours outside the group that have a good link now. Members count whether they have one now or not.

| | Members | Others | Size | Changes in 10 minutes |
| --- | --- | --- | --- | --- |
| harbor, fix | 96, 93 | 43, 26 | 15.2 | 0.29 |
| harbor, no fix | 96, 93 | 43, 26 | 15.2 | 0.30 |
| waypoint, fix | 50, 17 | 58, 8 | 1.5 | 0.97 |
| waypoint, no fix | 39, 11 | 59, 8 | 2.6 | 3.5 |

Under random waypoint, groups foretell next to nothing: by the time a bond has grown, the two are parting. So the demand estimate
does not depend on them.

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### Radio links

Frames carry a counter, so a gap shows loss, and 15 s of silence ends a link. `/v1/status` gives each link's quality, age and share of time up, and its chance to last,
from a Kaplan-Meier table of the node's earlier links. With a fix it adds distance, relative speed, and spatial dependence: 1 for travelling together, -1 for passing.

### Groups

Each device wears a label, and takes that of the neighbours it has kept closest to over about 7 minutes. Its members are the neighbours
that wear the same one. So a group spans one hop and has no leader, and two members' lists can differ for some seconds.

A reason to join must hold for 20 s, and one to leave for 30 s, so flapping links change nothing. A squad that walks out of range
keeps the label, and belongs again when it returns. A crew is another thing: people name it.
