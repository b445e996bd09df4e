# 686. A deleted note stays in a bundle that was set aside as damaged

**Fixed.** A model that tested from outside spoiled four bytes of a bundle's table on a real node, and later deleted a note that had been in it. The note was still whole in the `.damaged` file. It was never served.

**Cause.** Without its table nobody knew what a bundle held, and damaged files were kept for ever, for a person to look at. So a damaged file of a single body outlived its deletion too, which nobody had reported.

| Option | Verdict |
| --- | --- |
| Remove such a bundle at once | It may have the last copy of a backup |
| Remove it once no pinned version is missing | Leaves the bytes while any is |
| **Find its members by their own commits, give the sound ones files, and remove it** | Chosen. A spoiled table now costs none of 20 backups, where it cost all |

Now every damaged file that is kept names its version, and goes within 10 s of that item's deletion. A displaced version stays, as a sound one would.

The name's bits say which members were removed by their position, which a scan of damaged bytes cannot be sure of. So a member comes back only if the log has it as pinned, or if the log is damaged too and the bundle had no removed member.
A bundle that cannot be read, or copied out of on a full disk, stays until a start can do that.

**Tests.** `store/damaged_deletion_test.go`.
