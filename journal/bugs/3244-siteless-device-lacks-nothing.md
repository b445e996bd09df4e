# 3244. A device with no home site said that it lacked nothing

**Fixed.** **Found** by a model testing the operator's tools from outside, on real processes.

**Showed.** A handheld with no site worked behind a van, and so got only that site's news. A minute after the link had failed, its export had 1 item of 5 and no warning.

**Cause.** With no feed, only a device's own name said that its catalog might be a share.

**Fix.** It notes on disk whose share it has had, until it has been level beside a base for a minute. An older release ignores that note.

**Test.** `TestADeviceWithNoHomeKnowsThatItHasOnlyAShareUntilItHasBeenWithABase`.
