# 8. An edit drops the place

**Found** by a model that checked the release from outside.

**Showed.** An edit without `--place` had no place, and a repeated `put FOLDER` erased places that a person had set.

**Cause.** Only `put` chose a place, and only from its flags and the file.

**Fix.** The node chooses, by comparing the earlier version's place with what its own body names.

**Tried.** "The file always wins", "the earlier version always wins" and a signed flag were rejected. See [places from files](../places-from-files.md).

**Cost.** A write must now say so to remove a place.

**Test.** `TestWhatWasSetByHandOutlivesEditsAndRepeats`. `place_is_dropped` failed at 41fce4a, and holds now.
