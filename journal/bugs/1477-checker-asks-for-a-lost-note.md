# 1477. The black box asked a keep for a note that no disk had

**Fixed**, in the checker. **Found** by playing `TestLinkedSites` on a busy machine: one plan of 11 broke `not-kept`.

**Cause.** That plan wipes a whole crew. A note that was saved 10 s before went with it, which four other rules excused. Its name was known elsewhere, so two keeps rightly said that they lacked one item. It would have failed CI by chance.

**Fix.** A keep is excused for as many notes as its own device lists at the end, if their loss is excused and no disk has a file of the listed or the highest version. One more breaks the rule. The record has only a keep's count, so it cannot tell which note is missing.

A second model found two faults in the first form. It counted lost notes that the keeper had never heard of, each of which could hide a missing one. And it left out a lost deletion, though that had erased the version which the keeper still listed.

**Test.** Ten cases of `not-kept` in `TestEdgesOfRules`. Three fail with the first form.

**The start.** Another plan of that run was called off, since its survey had not ended by 9.3 s. So CI plays the linked sites in a step of their own, beside only the emulated handheld.
The survey waits for the linked devices to get level. That goes by their timers: 40 starts took 3.9 to 4.1 s or 7.7 to 8.0 s, with a load of about 50 on 32 cores. Its reads then take 0.2 s.
So it takes a stall of over a second at that moment. That can still fail CI. The limit stays, since a later load would draw every plan anew.
