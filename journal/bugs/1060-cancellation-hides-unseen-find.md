# 1060. A cancellation took back a find that its writer had never seen

A model testing the page from outside found it. Across a split one crew marked a victim found. Another tapped Found, and then Cancelled. After the merge every device said Cancelled, with no dispute.

`over=found` named a status, and so took back every older follow-up with that status. The order of follow-ups came from their ages alone.

A follow-up's type now names those that its writer had seen, as `saw=`, and `over=` holds only for them (`board/order.go`). A name is 24 bits of a hash of the status and the version that it was first saved as, so it outlasts a restore and a second signing. One in the outbox has no version, and is named by its content, which only its own device can use. A stored follow-up has no `saw=`, and goes by the ages as before.

`TestAWordReplacesOnlyWhatItsWriterHadSeen`, the seeded `TestNoWordIsLostThatNobodyOverruledWhateverTheAges`, `board_unseen.txtar`, and in Chromium `TestACancellationTakesBackOnlyTheFindThatItsWriterHadSeen` show it.

The first form refused a `mark` that was repeated under its key, since the repeat named its own first try and so had another type. A repeat's `saw=` is now ignored, as its `about=` is (`board_repeat.txtar`).

| Option, judged on paper | Against |
| --- | --- |
| Any word that was not seen is a dispute | Found by one crew and later evacuated by another is the ordinary course, and the manual promised no dispute. Only such a step onward still goes by age. |
| A counter for each device | A device that has lost its disk would use a count again, and its new word would pass for seen. |
| The device adds `saw=` as it saves | It knows what has reached it, not what the screen showed. |

**Cost.** 5 bytes of type for each word named, and 15 names at most. Beyond that a word stays in dispute until it is answered again. A caption beside a status has that much less room. `TestStatus` gave every follow-up the age 0, and now gives them ages 10 s apart, with the same results.
