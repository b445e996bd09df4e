# 1940. With `--shift`, the search believed that no device had heard another

**Fixed, in the lab.** The product was not at fault. **Found** by `lab search --holders --shift`, as `unsafe-handover` on about half of all seeds, such as 4003.

**Cause.** The rule counts only holders that the leaving device has heard in its present run. It learnt that through the simulator's `Drop`, and `--shift` put its own function there to hold backlogs back. So no holder on the radio counted, and every pin of a device that was called safe was reported.

**Fix.** The second function now calls the first. The rule is unchanged, and a frame that is held back does not count as heard. None of 150 seeds from 4000 fails.

**Test.** The seed is in `TestSeedsThatOnceFailed`, and failed without the change.
