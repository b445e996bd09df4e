# 1497. A far read of a new large body can give up before its list has come

**Open.** **Found** by a model that took the wait of 30 s out of [bug 940](940-large-read-gives-up-beside-link.md)'s story. It is simulated, and was not tried on real nodes.

**Shows** on 1 seed of 100. A reader three hops from a link of 64 kbit/s asks as soon as it hears of the write, and gets `no-holder` after 5 s.

**Cause,** by the code: a read counts as moving only once it has its list (`awaitChunks`), and the list can wait behind the writer's backups. No fix was tried.

**Test.** `TestALargeReadThreeHopsFromASlowLinkWaitsForItsList`, marked for just that answer.
