# 1327. A backup's lost disk twenty hops away is repaired after more than a minute

**Open. Found** by the checker, once [this story ended in it](1134-stories-without-the-checker.md).

**Showed** in the simulator. A backup's folder is put back at the far end of a chain of 21 devices. With `-first 3` and `5` the owner was the only holder for 84 and 88 s. Seeds 1, 2 and 4 passed. Nothing was lost, but the owner's disk was the only one for that long.

**Cause.** Not traced. By the design of bug 43's fix, word of the restart has to cross all hops, and the owner then waits 30 s for an answer. The checker allows 60 s in one island, however long that is. The manual counts from when the survivor "could know".

**Not tried,** for lack of time. A shorter wait would make more surplus backups, and would have to be measured.

**Test.** `TestARollbackTooFarAwayForAnAuditIsRepaired` is marked for one `late-repair` and nothing else. It still requires the repair within three minutes.
