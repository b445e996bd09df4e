# 1400. Repairs paused as their takers passed the backups' share

**Fixed.** **Found** by a model testing full budgets from outside. Repairs stopped for up to 30 s on idle air, and 7 MB once took 62 s.

**Cause.** A taker that passed 75% between two beacons refused a repair that had not asked for its last room. Its sender then left it alone for 30 s.

**Fix.** Such a refusal shuns the taker only for what has less claim than a repair. If all are past their share, it is asked again at once, as for a write.

**Cost.** A taker that is really full gets one more request.

**Test.** `TestAQuickWriterInACrewOfThreeIsRepairedWithoutAPause` allows 25 s. It took 33 to 36 s without this, and 11 to 15 s with it.
