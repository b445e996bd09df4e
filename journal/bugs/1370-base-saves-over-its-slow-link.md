# 1370. A base sent its writes over its slowest link

**Fixed.** **Found** by a model testing links from outside. Beside an idle, quick link, six writes of 150 KB and an urgent note were all unconfirmed, behind one of 64 kbit/s.

**Cause.** All far ends ranked alike, and the slow one stayed the least burdened, since nothing reached it. A write that was being fetched never turned to another, and writes crossed in their order.

**Fix.** A far end ranks lower if its link would take over a second more than twice as long as another's, by its rate or by what its path has carried. A write that is under way leaves it too (`holding/choose.go`). A note passes the larger writes (`uplink/serve.go`).

A second tester found that a repair still stayed on a path that turned out slow. It now leaves that as it does a poor radio link. `TestABasesRepairLeavesAPathThatTurnsOutSlow` failed before.

**Cost.** More of a base's backups gather behind its quick links. The first write over a slow path with no `--link-rate` takes some seconds to find that out.

**Tests.** `TestABaseSavesOverItsQuickLink` and `TestABasesNotePassesItsBodiesOnASlowLink` failed before. `TestABaseSavesOverItsSlowLinkIfTheQuickOneLeadsToNoRoom` guards the other side.
