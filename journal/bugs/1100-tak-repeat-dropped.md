# 1100. An emergency that was raised again lost to an earlier cancellation

**Found** by a model testing TAK from outside, on real processes.

**Showed** after a split. One side cancelled an emergency, and ten seconds later the other raised it again from the same place. All ended on the cancellation.

**Cause.** An event that said what stood on its own device was dropped. A device cannot know what stands beyond a split.

**Fix.** A repeat is stored as a new word, and only not sent on to clients that have its content. An emergency's is always written at once. So are 16 others, and one in 10 s of each event. More than that is a feed, and takes turns. One that waits is written at a stop, or when an earlier word of another device arrives.

**Not chosen.** Writing every repeat at once, judged on paper: a gateway that sends 500 markers every few seconds would fill the air for good.

**Cost.** Each repeat of an emergency is an urgent write, and a feed of other repeats costs one write in 10 s. A crash loses a feed's waiting repeats, but not the word that they repeat.

**Test.** `TestALaterRepeatStandsAfterASplit` and `TestAWaitingRepeatGoesAheadOfAnEarlierDeletionOnly` in `internal/tak`. `TestEchoesAndRepeatsWriteNothing` asserted the bug. Its successor still wants no write for an echo, and bounds the writes of 50 repeats.
