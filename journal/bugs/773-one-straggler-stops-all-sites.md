# 773. With many writes, one straggler puts all linked sites in doubt

**Fixed in part**, and not played again at full size. Found by [3,200 real processes](../region.md), which refused 41% of reads as `catching-up`, at all five sites at once. The simulator does the same from its second minute.

**First guess.** A digest reaches 960 changes, which is 32 s of `region`'s writes and 11 s at its peak. A crew that has been away from a van for longer, and has written anything, cannot be shown to have nothing more until it has caught up.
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

**That guess was mostly wrong.** We held the state behind each alarm against its device's true catalog. In 218 alarms of that run, sampled every 4 s on each device, none was about a catalog that was included, and 179 were about richer ones.
That trace and a second seed's showed three causes:

1. **A gap kept only its neighbour's latest state.** Over a link that carries a fifth to a third of the frames, news comes seconds late, so the latest is never included. Clocks reached 40 s while the oldest version that was lacking had been at the neighbour for 2 or 13. Quotes had the same fault.
2. **A state went out of reach while it waited.** One quote reached 376 changes, and was 412 old when its last version came. It then raised alarms for 16 s with nothing lacking.
3. **One alarm brings on the next**, through `metAt`. Gaps that had just opened were taken to be 60 s old.

**Fix**, of the first two: a clock runs from the last state that is included (`news/trail.go`). Gaps and quotes keep a state every 3 s. To explain an old one, a device sorts its remembered changes by when they were saved.
The state's mass says how many of the newest it lacks, so only those around that point are solved for. Frames are unchanged.

| The command above, one run each: `catching-up`, %, and miss | Seed 1 | Seed 7732 |
| --- | --- | --- |
| 5dc349eb | 2.22, 17.3 | 1.59, 13.4 |
| Oracle: `metAt` dates nobody back | 0.79, 15.3 | 2.02, 13.7 |
| The fix, before `lateAt` made it stricter for quotes | 0.48, 16.3 | 0.04, 11.9 |

| On new seeds, against 6c6f0597 | Seed 7733 | Seed 7734, with 90 writes a second for 300 s |
| --- | --- | --- |
| Before | 2.83, 17.2 | 2.16, 33.7 |
| The fix | 0.05, 13.2 | **3.82**, 31.9 |

No promise was broken. **At 90 writes a second more reads were refused**, which was not traced. A run has only a few alarms, so all these figures are rough. The fix's two halves were not measured apart.

**Why Converged is no weaker.** A clock moves only on the proof that has always closed a gap: a digest explained with 64 bits to spare. Trying up to 500 windows spends 9 of them at most. It moves to when that state was heard, which is earlier than where a new gap would begin.

| Case | Why it holds |
| --- | --- |
| Hidden senders | A state with the hidden edit is never included, and nor is any after it. Silence adds no state. The allowance before a first frame already ended at the last included state |
| An empty relay ([409](409-empty-relay.md)) | No gap is held to it, and a quote's clock moves only if the quoted side's own state is included |
| A lossy row ([530](530-long-lossy-rows.md)) | Witnesses and a relay's start still set a gap's clock back. A quote's clock never passes a quote that named a lacking witness, or was of a richer device in doubt, until that one is included |
| An empty base ([687](687-empty-base-hides-edits.md)) | A far end's clock is unchanged, and alarms cross links as before |

**Cost.** A remembered change takes 8 bytes more. A device with an overdue clock solves for at most two states a second. `TestAJamEndsWithItsLoad`, where all are behind, took 227 CPU-seconds against 198. It ended with 991 versions on one holder against 723, in one run each.

**Left.** In the alarms that remain, versions had truly been stuck on a poor link for 15 to 100 s, and each such alarm still stops every site. Their number should grow with the crews, so 3,200 devices probably still miss the target of 0.5%.

- Dating back stays. It covers a device that is in doubt and changes its way into the island, and the oracle gained on only one seed of two.
- A quote that was last renewed 20 s ago still ages while others pass it on. Stopping its clock would need another guard for lossy rows.
- A state cannot be explained if it has a version that this device skipped, or if what it lacks is scattered more widely than its digest reaches.
- To spare other sites, an alarm must name owners in a busy flood too. That needs lots that follow sites, and tallies that leave out what is in flight.

**Tests.** `TestStragglerAtOneSiteStopsNoReadsAtAnother` has lost its mark. `internal/news/trail_test.go` has the parts. No test shows what is left.
