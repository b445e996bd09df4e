# 427. `get --out` changes a file's owner and mode, and a node needs to own its folder

**Cause.** `get` renames a new file over the old, so that a failure leaves the old one. The new file was the caller's, under its umask. The node set the mode
of an empty data folder, which only the owner may.

**Fix.** The new file takes the old one's owner, group, mode and extended attributes, access lists among them. Where no new file can stand for the old
(a second hard link, another user's file, a closed folder, a file that is mounted), `get` writes in place, and puts the old bytes back after a failure.
The node leaves the mode of another's folder; its files are private anyway.

**Not chosen.** Always writing in place lets a viewer see half a map. Refusing those cases leaves the user with `>`, which empties the file when a read misses.

**Cost.** In those cases a power cut during the write can leave a part of each version.

**Test.** `content_test.go` in `internal/disk`, and `out.txtar` in `cmd/cairn`.
