# 3249: `retire --older-than 24h` retired notes of a minute ago

**Fixed. Found** by a model testing bases from outside, with both restarted on clocks two days ahead.

**Cause.** A draft went by the whole age, also the part that only a wall clock had told.

**Fix.** It counts only the time that running clocks have measured.

**Cost.** Time that an item has spent only on devices that were off, or in a courier's file, does not count, so it is retired that much later.

**Test.** `TestAnOrderByAgeGoesByNoClockThatMayHaveJumped`.
