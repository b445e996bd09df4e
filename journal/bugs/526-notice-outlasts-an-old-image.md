# 526. Readers are told of a conflict with a version that nobody holds

**Found** by a model's random driver on real processes. d3c70b5 ends the same story rightly.

**Showed** after three lost disks. An item was edited after an image was taken, and its wiped owner wrote it anew among strangers. Once that fork was settled, the image was put back, ran for 5 s, and was wiped.
A minute later, reads of 12 items in 12 flagged a conflict with the image's version. The latest text was on top, and the displaced edit was kept.

**Cause.** The owner calls the image's version displaced, and that notice spreads. Only a holder of the body withdrew it, on seeing the edit that follows it, and the one holder was gone by then.

**Fix.** A holder of a displaced body withdraws the notices of the versions that its commit names: its parent, and the last of each line. An image from the middle of a run, two or more edits back, was not named so until [bug 1990](1990-second-displaced-version-untold.md).

**Tried.** Letting the top's commit do the same hid the conflict in `TestTwoBodiesUnderOneNumberAreAFork`, since a notice has only a number. That can still happen if a tie's winner is later displaced in turn. The bodies are kept even then.

**Test.** `TestReadersAreToldOfNoVersionThatOnlyAnOldImageHeld` in `internal/custody` failed before. The driver on real processes was not run again.
