# 3248: an owner with the last copies was "safe to switch off"

**Fixed. Found** by a model testing bases from outside, after both had come back with empty disks.

**Cause.** As [3003](3003-last-base-is-safe.md), on the owner's side. Its pins at rest were in no count and no cargo, and it never asked the bases again.

**Fix.** A handover has the bases answer anew for each such pin, and hands over those for which they do not. The pins count as `only here` until a whole base has been heard of in this run. A base says when neither it nor a mate is whole, and an owner that hears so has its pins repaired.

A first version only counted and handed over. The lab's checker then rightly found late repairs.

**Cost.** One bit in a base's word, which 68afbae6 ignores. A handover takes a question for each 48 retired items, and with no base in reach it moves them all.

**Tests.** `TestAnOwnerCountsOnlyOnBasesThatShowItsItems` and `TestAnOwnerWithNoWordOfTheBasesHandsOverWhatRests`.
