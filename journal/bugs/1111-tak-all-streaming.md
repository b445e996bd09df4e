# 1111. An event for "All Streaming" reached nobody

**Found** by a model testing TAK from outside, on real processes.

**Showed** as a marker that no client got, with no word to its sender.

**Cause.** That name, a TAK server's for everybody, was taken for a contact's.

**Fix.** It means no addressee. Addressees are also no longer passed on to clients, since one that keeps unknown details would send its edit only to those.

**Test.** `TestAnEventForAllStreamingIsForEverybody` in `internal/tak`.
