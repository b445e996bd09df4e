# 135. A spare that first ran on an old build refuses its own folder

**Found.** A model testing the operator's tools from outside, on real processes.

**Showed.** After the upgrade it would neither start nor export, with a write in its outbox.

**Cause.** Format 1 names no generation, so the folder passed for the lost device's.

**Fix.** A replacement takes a format 1 folder of its name, unless that has items under its predecessor's key and none under its own.

**Cost.** A lost device's format 1 folder with no item of its own is taken too.

**Test.** `TestAReplacementOpensOnlyItsOwnFolderOfFormat1` in `internal/node`. It failed before the fix, and the script that first showed the bug now holds.
