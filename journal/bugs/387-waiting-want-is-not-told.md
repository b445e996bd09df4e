# 387. On busy air a waiting read's want is told once, or never

**Found** by a model tracing `TestABurstOfHazardsSilencesNoReads`, which missed up to 26 reads of 120 against a limit of 24.

**Showed** as reads that waited 5 s for an item one or two hops away, whose worth was far above the price. Some ended `no-holder` though nobody had been asked.

**Cause.** To spare the lists' allowance, a want on busy air had a frame of its own only once, and only if a holder was known. One frame lost to a hidden sender lost the read, and a want with no known holder waited for a list.
Yet the readers' allowances were nearly full. Without the hazards, that seed misses 2 reads instead of 22, probably because more has been fetched ahead by then.

**Fix.** On a device that seldom misses, and while the allowance has enough for a list, a waiting read's want is told whether or not a holder is known, and again until the item is on the air.

**Tried.** The same on every device doubled the air for wants on `small --seconds 420`, to 5.1%, and the miss went from 25.0 to 25.5%, in one run each.

**Cost.** Wants take 1.1 to 1.2% of the channel in that story, from 1.0%. That run of `small` keeps its figures. While the story's six writes a second last, they still go first, and most reads miss.

**Test.** That story misses 3 to 11 reads on seeds 1 to 8. Seeds 1 and 2 went from 17 and 22 to 9 and 5.
