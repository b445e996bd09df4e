# 155. The documents disagree in twelve places

**Fixed.** **Found** by a model that listed the promises of the requirements and the documents.

**Showed** as pairs of passages that could not both be true.

**Cause.** Most were a promise beside a limit that a bug imposed. The rest were references that had not followed the manual.

**Fix.** Four passages were corrected: an age counts from the hand-over in the API's reference and in the Go package, `rm --help` names the displaced bytes that stay,
and convergence no longer says that the air carries all news. Seven pairs, on dated repeats, stalled cards, `restore`, discards, partners, long lists of writes and final 504s,
no longer disagree since other fixes rewrote one side. Only the passages were compared, not the behaviour.

**That a fault never costs a right answer** holds of one fault. When every disk that knew an order is lost, nothing is left to tell it. The promises now name [what no device can know](../promises-and-limits.md).

**The page's floors** cannot follow it to an address that is typed afresh, so that is now a stated limit. Take two people who open bo's page while bo is cut off, one of whom has read a newer version at ada's.
The browser gives both the same empty storage and sends the same request, so neither bo nor its page can tell them apart. The test checks that no floor is there.

| Option, judged on paper | Against |
| --- | --- |
| Cookies | They cross ports but not hosts, so they would pass the test and fail in the field. |
| A frame from the other address | Its storage is kept apart by the site around it, and that device is out of reach just when it matters. |
| One page that talks to any device | It needs `--allow-origin` and every device's token and certificate, and typing the other address still starts afresh. |
| Send no floor for an item not seen here | A lone device then refuses all first reads, and two that are cut off together still serve the old text. |
| The floor in the item's link (chosen) | It helps only when the link is carried over. It is not stored, since a mistyped one would hide the item for good. |

An item's screen says that later changes may be missing "even if you saw them on another" device.

**Displaced versions.** Readers were told of only about 6,000. Each item's highest notice is now always kept, which the catalog bounds, and a share of the notices takes as many messages as it needs.

**Cost.** None.

**Test.** `TestThePageNeverGoesBackAtAnotherDevicesAddress` in `internal/page` failed before the link had a floor. `TestReadersAreToldOfEveryDisplacedVersion` in `internal/custody` failed before too.
