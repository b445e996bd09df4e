# 250. A read with a long wait starves on an idle channel

**Found** by the project's own search: seed 60001049 at 37ca898, one of 6,000.

**Showed** with no fault under way. A read of 83 KB was told `channel-busy` after 20 s in which no piece was sent, beside five holders.

**Cause.** Fetching ahead pauses for such a read. Each holder chose its worthiest offer first, and only then saw that it must pause. If that was worth more
than the read's own item, the read's was never chosen.

**Fix.** What is paused is not among the choices, and a paused transfer ends when anything else could go.

**Cost.** Such a transfer has to be begun again, though its pieces stay with the listeners. Copies that are too worthy to pause still go ahead of the read.

**Test.** `TestAPatientReadIsNotStuckBehindCopiesThatPauseForIt` failed on seeds 1 and 5 of the first six before, and passes on 40. The search's seed passes.
