# 31. A malformed photo hangs `put`, and a huge index exhausts `restore`

**Found** by a model that checked the release from outside.

**Showed.** 76 bytes of HEIC spun for ever.

**Cause.** A loop in the EXIF library; and `restore` read the index and every body into memory.

**Fix.** The reader follows one pointer from the TIFF header, and `restore` streams.

**Tried.** A timeout would have left the loop running in the node. See [places from files](../places-from-files.md#exif).

**Cost.** None was measured.

**Test.** `TestNoFileHangsPutOrKeepsItFromAnInterrupt` and `TestRestoreRefusesAHugeIndexInLittleMemory`. `photo_hangs_put` failed at 41fce4a, and holds now.
