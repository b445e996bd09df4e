# 773. With many writes, one straggler puts all linked sites in doubt

**Open.** Found by [3,200 real processes](../region.md), which refused 41% of reads as `catching-up`, at all five sites at once. The simulator does the same from its second minute.

**Cause.** A digest reaches 960 changes, which is 32 s of `region`'s writes and 11 s at its peak. A crew that has been away from a van for longer, and has written anything, cannot be shown to have nothing more until it has caught up.
If that takes 40 s, its richer neighbours raise the alarm, and so does everybody who hears its state quoted. Tallies would narrow it, but are off in a busy flood. The alarm crosses every link. Among 200 crews there seems to be such a straggler nearly always.

By reading, not shown: while an alarm stands, `metAt` dates each new neighbour back a minute, so one alarm may bring on the next.

It shows in five minutes on three cores:

    cairn lab sim region --crews 16 --items 6000 --write-rate 30 --budget 3MB --seconds 400 --measure-from 60 --out DIR

| One run each | `catching-up`, % | Miss |
| --- | --- | --- |
| as it is | 3.26 | 17.0 |
| Oracle: no alarm or quote crosses a link | 1.72 | 16.0 |
| Oracle: a state with less mass raises no alarm, and its quote counts for nothing | 0.52 | 16.0 |

Neither oracle broke a promise in its run, but both can: a poorer device may have the only news of an edit. So neither was kept.

**Ways to try.** The second oracle says where the gain is: in proving that a poorer catalog is included.

- Keep a neighbour's last included state whole, and explain its next one as that plus recent changes. That serves old neighbours, but not a crew that is met anew, or a quote.
- Have a device that lags tell a state from before it fell behind, and a digest of only its changes since. Others need a basis around that older state.
- Let lots follow sites, so that an alarm about one site's owners spares the rest.

**Test.** `TestStragglerAtOneSiteStopsNoReadsAtAnother`.
