# 1469. Urgent notes stop after a hop or two while photos are saved

**Fixed.** **Found** by a model reading the figures: in `aftershock`, only 38% of the devices within 8 hops had an urgent note in 5 s.

**Cause.** The share fell with each hop: 97, 65, 33, 15 and 6%. A write's own broadcast covers the first. Every further hop is a copy, and urgent copies ranked below all writes. Photos filled the air, so they waited.

**Fix.** Within their tenth of the channel, they rank above large writes (`air/turn.go` `urgentRank`).

| `aftershock --seconds 460 --measure-from 420 --seed 1` | Have the note in 5 s | Saved in 5 s |
| --- | --- | --- |
| Before | 57.8% | 23.1% |
| Above every write that has not a note's grade | 100% | 22.2% |
| That, and urgent wants free of the allowance | 100% | 22.5% |
| **Three grades lower** | 100% | 22.8% |

The second row broke `TestNotesAreSavedWhileLargerWritesFillTheAir` on 13 seeds of 30: a note ended unconfirmed. A busy owner's notes have a lower grade, and rise only to just under a note's. One grade lower still failed on 2 of 20, and three lower on none of 40.

**Cost.** Large writes leave up to a tenth of the air to hazards.

**Test.** `TestAHazardPassesPhotosThatFillTheAir` failed on 5 seeds of 8.
