# 1620. Many notes keep a node busy

**Partly fixed.** The stalls are mostly gone, but the node is still far above the 5% of a core that its reproduction asks for. **Found** with four real processes that hold 80,000 notes.

**Cause.** Each second, the holders' review went through every pin about ten times, under the node's lock. Each change listed and sorted all pins anew, and each request for a third added up all bodies.

**Fix.** With over 2,000 pins, a review looks only at those that have changed or are not safe, and at 512 top-ups in turn. It looks at all when word of a holder changes, and every 10 to 60 s. The list is patched, and the store keeps the sum. See [the journal](../cpu.md#the-review-of-a-large-shelf).

| One run each, at a load of 89 and 56 on 32 cores | Before | After |
| --- | --- | --- |
| The review, of a core | 17% | 4.5% |
| A read of an own note: median; 99 in 100 | 15 ms; 2,209 ms | 4 ms; 75 ms |
| A write: median | 5.4 s | 0.3 s |
| The whole node in seconds 30 to 50, of a core | 30% | 41% |

A later run, in its tenth minute and at a load of 127, gave 3 and 230 ms, 0.8 s and 27%.

**What remains.** The node is not idle in those seconds. Moving the lab's 40,000 loose files into bundles took a third of its time in the later run, and a tenth in the earlier.
In its fifth minute it still fetches 70 copies a second, and takes 19% of a core. Of that, collecting garbage is 27%, the review 15, checking signatures 11, `firmThirds` 5, and packing bodies anew to send them 5.

On quiet cores, seconds 30 to 50 took 33% of a core. Of that, writing, syncing and bundling files were 25%, collecting garbage 16, Go's monitor thread 12, the review 11, and signatures 11, mostly for audits.
The signatures alone are over two thirds of the 5% that are asked for, so cheaper loops cannot meet it while the node is still fetching and auditing.

**Tests.** `TestALargeShelfIsLookedOverSeldomButAtOnceWhenAHolderGoes`, `TestEveryVersionOfALargeShelfIsToppedUp`.

## Measured again

**Still open.** The reproduction gave 13.0% of a core at a91369f5, and 12.8% after [the work on a handheld](../handheld-at-full-size.md), side by side at a load of 115. Two more runs gave 17 and 18%.

In the last, the review took 20% of the node's time, signatures 19, collecting garbage 15 and system calls 8. The first audit after a start reads 60,000 bodies, at about 470 a second, and checks each one's signature. **That alone is 3.3% of a core.**
A checksum in the log would spare it, but needs a new format of the folder, and would trust the card where a signature does not. It was not built.

**Test of what is open.** `TestAStartDoesNotReadAWholeUnchangedShelfAtOnce` is marked, and covers only the reading of bodies. A holder of 100 unchanged notes makes 300 reads in the two minutes after a start. We did not trace why it is three for each.
