# 1322. An old copy was served for good beside a holder that hears only others

**Fixed** for those who hear the holder, and **open** for their mates. **Found** by a model reading the journal (R2.6), and shown in the simulator.

**Cause.** A neighbour that cannot be asked cast doubt only on its own items. For the rest we relied on [its recital](50-deaf-holder.md), which only a device that hears nobody makes.

**First fix.** If it hears others, and has been ahead for 40 s, the device that hears it doubts all owners. That raises no alarm (`news/doubt.go`).

We did not have every holder recite. That costs air everywhere, and no rate would cover a full disk in a minute.

**Cost.** A device whose transmitter has failed, and that has missed some news, refuses what nobody vouches for until it is heard again. Its status names the cause.
`harbor --crews 12 --seconds 500 --measure-from 200 --seed 1` misses 28.95%, refuses 0.001% as `catching-up` and saves 99.5% in 5 s, with the fix and without.

**Test.** `TestAHolderThatHearsOnlyOthersLeavesNoOldCopyServed`. Its story served the old copy on 6 seeds of 6, and now does on none of 20.

**Second fix.** A model testing this from outside found that "ahead" went by the whole catalog. A crew that had written more than the holder's was never in doubt, and still served the old copy.
Now any gap of 40 s counts, for the lots that [the holder's tallies](1342-louder-radio-stops-reads.md) do not clear. `TestAHolderThatHearsOnlyOthersLeavesNoOldCopyWithABusierReader` failed before.

The checker then showed that doubt lapsing for a beacon now and then, when the holder's filter listed the reader by chance. Once begun, it now lasts until the news has come or the link has faded. That story now watches for five minutes.

**Open.** Only those who hear the holder doubt, so a mate out of its earshot serves the old copy.
An alarm would let one loud radio stop reads at all sites for as long as it stays, with no way to ask it. A holder that recited its latest versions with each tally would end most cases, at the cost of air everywhere. Neither was built.
`TestAMateOutOfALouderRadiosEarshotServesNoOldCopy` is marked.
