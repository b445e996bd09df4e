# 1201. A third gives way though both other holders have died unseen

**Found** by a model reading the journal of [bug 532](532-third-gives-way-as-last-copy.md), and then shown in a story.

**Showed** when the owner and its backup walked off and died. The third evicted the last pin for a full card.

**Cause.** Silence was no word against a holder, for half an hour.

**First fix.** A third gave way only if one of the two partners had said within 10 s that it stays. A repair could use word of up to two minutes, since `TestThirdsGiveWayToWritesAndRepairs` otherwise left seven versions on one device.
A model testing from outside then showed that on real nodes: both partners died, another crew's repairs came seconds later, and the third erased the last copies.

**Fix** (`holding/thirds_ask.go`). A third that is asked for its room first asks its partners. It gives way when one of them answers that it has the version pinned and sound. The question is a survey, so earlier releases answer it too. The request for room is answered when it is repeated.

| Option | Against |
| --- | --- |
| Word of 10 s for repairs too | On paper. Repairs begin within seconds of a collapse, so they fall into just that time |
| Fresh word of both partners | On paper. One answer proves that this is not the last copy, and a crew whose owner is away could make no room |
| Have a request wait until thirds have freed its room | Built. A third that is also kept frees none, so all gave way in turn while a write's time ran out: `TestProtectedCopiesGiveWayToWritesAndTheirRepair` failed on 2 seeds of 12 |
| Count such thirds against the backups' share after 10 s too | Built. It refused a write for which copies could give way |

**Left.** A full card still goes by beacons of up to 10 s, since the write or read that has met it cannot wait. Deaths do not fill cards.
One seed of 1,500 broke `let-go-early` (`--wide --holders --growth --first 7700369`, for as long as the build draws it so). By its records, a third on a failing card let go while the owner, which kept restarting, had yet to pin the version. Its keeper had it pinned, and nothing was lost. The seed passes since the fix of [bug 3425](3425-third-gives-way-on-one-answer.md).

**Cost.** Two short messages for each partner, and one repeat of the request: about 0.2 s for a write and 0.8 s for a repair, only when thirds must give way. While both partners are away, a third takes room as a backup does, so a repair beside it may find none.

**Tests.** `TestAThirdWhosePartnersHaveJustDiedDoesNotGiveWay` lost all four last copies before. `TestAThirdGivesWayOnlyOnFreshWordOfBothPartners` has the full card.
`TestThirdsGiveWayToWritesAndRepairs` demanded the bug, since its third could not tell absent partners from dead ones. Its partners are now in reach, and can neither release the thirds nor take the repairs.
