# 3281: when both bases handed over, the van erased what it had been given

**Fixed. Found** by a model that tested the fix of [3003](3003-last-base-is-safe.md) from outside. It needed no fault, and lost all that was retired.

**Cause.** The van asked the bases about its new retired pins, and they said `kept` though both had been called safe to switch off.

**Fix.** A base that is leaving, low or has a hung disk vouches for nothing, and neither it nor its mate says that they are a pair. A base puts no pin to rest on the word of such a mate.

**Cost.** For 30 minutes after a base's handover, or until it restarts, nothing is left to the bases and no order retires anything.

**Test.** `TestNobodyDropsAnythingForBasesThatAreLeaving`.
