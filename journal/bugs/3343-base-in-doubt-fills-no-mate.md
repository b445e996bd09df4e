# 3343: a base in doubt did not fill its mate

**Fixed. Found** by `cairn lab search --retire --holders --order --sites` on seed 750157, as soon as that drew full cards and rot on the bases.

**Showed** as hundreds of retired versions on one base alone, 150 s after the other had come back with an empty disk.

**Cause.** A device in doubt sends no version that has a partner, and a pin at rest always seems to have one. A slow link kept that base in doubt.

**Fix.** A base sends a retired version to another base that asks for it, as any holder does a last copy. The asker lists that very version, and has its own doubts.

**Cost.** None.

**Test.** `TestSeedsOfBugsOfTheBasesKeepTheirRules`, whose seed a later change may redraw.
