# Splitting custody into writing and holding

**Problem.** `custody` was one package of 8,454 lines, behind a `Host` of 29 methods that could call back. The order of writes and the placing of holders were both to be redesigned, and each reached into the other's fields.

| Option | Why, or why not |
| --- | --- |
| Two equal packages, with messages between them | Writing needs the shelf, the placer and the partners in every step, so nearly all of holding would have become messages. |
| Redesign first, split afterwards | The two redesigns could not have gone on side by side. |
| **Writing builds on holding, which sees it only as an `Owner`** | Chosen. Holding needed only 11 questions answered. |

The split changed no behaviour: `cairn lab sim forks --crews 3 --seconds 200` gave the same history, byte for byte. It was mechanical, so holding exports more than writing needs. Much of that serves only the tests in `custody`, which play both halves together.

**Effects.** Sending, staging and fetching are now data in one queue (`holding/effect.go`), which the node empties after each call. Three calls that change the store remain. `Announce` must enter the version in the catalog before its caller goes on, and `MakeRoom` and `Evict` answer whether there is room.

**Frames.** A length in front of every message's fields would have let later builds append to them, at a byte or more for each entry of a batch. Messages already carry a kind and a length, and unknown kinds are skipped. So a later build puts a new field in a message of a new kind, at two bytes and only when it is used. `TestWhatALaterReleaseAddsToFramesIsSkipped` holds that.
