# 1481. A site stayed in doubt, and behind, after its link had caught up

**Fixed.** **Found** by `TestLinkThatIsBehindPutsTheSiteBeyondItInDoubt`, on seeds 20 and 24 of 40.

**Showed** as `catching-up`, or a status that said "behind", for 12 s or more after the last notice had come.

| Cause | Fix |
| --- | --- |
| A mate that lagged by one notice raised the van's alarm as its own, and the van took that back. The van then waited for the mate's all-clear, and the mate for the end of the van's doubt | While a device raises the alarm for a far end, it takes none that quotes only such far ends |
| After late news, more is expected for 12 s, unless its sender says that it is done. No far end could say so, nor could a neighbour that had got the news late itself | Each now does, by one bit of its state |

With the first fix alone, 3 of 60 seeds failed. With both, none does.

**Cost.** Those bits. Frames are of format 13.

**Tests.** `TestTheEchoOfAnAlarmForAFarEndProlongsNoDoubt` in `internal/news` and the story `TestASiteLearnsFromItsFarEndThatABacklogIsOver` failed before.
