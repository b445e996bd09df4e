# 1944. The checker took one side of a conflict for a refused write

**Fixed, in the checker.** No refused write appeared. **Found** by `lab search --order` on seed 19431420, as `not-saved-appeared`.

**Shows** when two writes and a deletion are sent in the same millisecond over one base. All three are saved, as a conflict. The owner is wiped, and signs the first write again, above the deletion, as its own calls show. Nobody reads that version before the next write.

**Cause.** The checker lets a wiped owner sign again only after a fork, and did not count a write whose base lacks the version below it as one.

**Fix.** `mayReissue` counts it. That is looser only for a version whose body nobody saw, after such a conflict and harm to the owner's disk.

**Tests.** `TestAWipedOwnerMaySignAgainWhatABaseLacked` failed without the change, and demands the finding without the conflict or without the wipe. The seed is in `TestSeedsThatOnceFailed`.
