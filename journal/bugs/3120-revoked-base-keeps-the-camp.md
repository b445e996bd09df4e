# 3120. A revoked base kept all handhelds

**Fixed.** **Found** by a model testing networks from outside, on real processes.

**Showed** at a camp with two bases, of which the larger was revoked. The file was imported on the other. No handheld ever got the list, and all went on saving on the revoked base.

**Cause.** Devices dialled only the largest base, and a revoked one never learns or tells of its revocation.

**Fix** (`device/lan`). An announcement says how many revoked keys its base knows of. A base that has claimed more than the device knows for 2 s goes before the best one, and several such take turns of 5 s, so a liar cannot keep the true one out. Once the device has the list, it refuses the revoked base.

**Rejected**, on paper. Linking to every base would double each handover and each stocking. A regular visit to each would make hundreds of devices compare catalogs for nothing. Ranking by the count alone would let a changed program win for good.

**Cost.** Announcements are 2 bytes longer. A base of 68afbae6 says no count, so import the file on an upgraded one, or on a handheld.

**Tests.** `TestEachBaseWithALongerListGetsATurn` and, on real processes, `TestARevokedBaseDoesNotKeepTheCamp`. The test of cut announcements now leaves out the one length at which an announcement of 68afbae6 ends.
