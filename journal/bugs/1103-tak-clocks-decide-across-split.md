# 1103. A slow phone's "GAS LEAK" lost to an earlier "all clear", untold

**Found** by a model testing TAK from outside, on real processes.

**Showed** after a split in which both sides edited one marker, and the later phone's clock was a minute slow.

**Cause.** The latest `time` stood, and nothing recorded what a writer had seen.

**Fix.** An item's type names the words that it replaces, by codes of five characters, so the catalog alone still says what stands (`cot.Standing`). Words that nobody has replaced all stay. The safest is the one under the uid, with a mark in its callsign. Clients get a chat message with all of them, and the map draws all as disputed. An edit replaces a rival only if its client was told of that. Items of b5f928ba name nothing, and keep their order by time among themselves.

**Not chosen.** Ordering by the items' ages, judged on paper: they differ by up to 2 s + 1% between devices, so two devices could disagree for good.

**Cost.** A type has 11 to 16 bytes more, and 5 for each other device that has written of the event. A deletion or cancellation no longer wins over an edit or a repeat that it had not seen, and has to be sent again. Between two markers the phones' clocks still choose which is under the uid; the other is in the chat message.

**Test.** `TestWordsThatKnewNothingOfEachOtherAreBothShown`, `TestItemsOfTheLastReleaseKeepTheirMeaning` and the seeded `TestAfterAMergeAllViewsAgreeAndNoWordIsLost` in `internal/tak`; `TestJustTheWordsThatNobodyHasReplacedStand` in `internal/cot`.
