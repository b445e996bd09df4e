# 1705. `restore` drops a find whose record was deleted and whose ID was used again

**Found** by a model in [the outside check of named writes](../outside-check-of-named-writes.md). No release had it.

**Showed** when one device took over another incident's record and also the finder's follow-up to the earlier record of that ID. It exited 0, and the found victim had no row.

**Cause.** The follow-up became the word of the record's owner, and a deletion takes those back.

**Fix.** It is named and left out, with exit code 1. Another device restores it, and the row is back.

**Test.** `restore_reused_id.txtar`.
