# 1108. After a deletion of its uid, a rescuer stayed at the old place

**Found** by a model testing TAK from outside, on real processes.

**Showed** when one client deleted another's uid, and that one walked 1 km and went on reporting.

**Cause.** A client's card was shared once a session, and the deletion had replaced it.

**Fix.** A report shares the card again unless a card or a live report stands for its uid. Until then its position is not sent.

**Test.** `TestAContactThatGoesOnReportingOutlastsItsDeletion` in `internal/tak`.
