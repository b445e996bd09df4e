# 526. Readers are told of a conflict with a version that nobody holds

**Found** by a model's random driver on real processes. d3c70b5 ends the same story rightly.

**Showed** after three lost disks. An item was edited after an image was taken, and its wiped owner wrote it anew among strangers. Once that fork was settled, the image was put back, ran for 5 s, and was wiped.
A minute later, reads of 12 items in 12 flagged a conflict with the image's version. The latest text was on top, and the displaced edit was kept.

**Cause.** Likely, and not traced: the owner calls the image's version displaced, and that notice spreads. Only a holder of the body withdraws it, on seeing the edit that follows it, and the one holder is gone by then.

**Fix.** **Open.** A holder of the edit could withdraw it, since that commit names its parent.

**Test.** `TestReadersAreToldOfNoVersionThatOnlyAnOldImageHeld` in `internal/custody` is expected to fail.
