# What the lab's new figures count

Each of these could be defined so as to flatter the product. This is why they are as they are.

**`one_group`.** A scenario folder names no crews, so the groups are those that the devices name at the end. Joining them into components would let one
confused device fuse two crews. A version counts if any one device's group has all its holders. A stopped holder names no group, and is not taken for a second one.
The weakness is that devices which form no groups score 0, so the figure means nothing for `ungrouped`. Six crews of harbor over 720 s gave 38% of 39 versions
before anything was built for it.

**Urgent reach.** The time runs from when the write was due, so a slow save counts, and a failed write reaches nobody. A device counts only if it stayed within eight good links
for the whole 5 s, as `saved_within_5s` does for its link. Nobody reads the added items, or a read would fetch what the push had missed. The same run gave 9%.

**Notice.** A forecast comes 300 s before the crew's reads turn to the block, which is what the model that promised half a point assumed. Forecasts and urgent
writes draw nothing from the generator's random stream, and their file and column are written only where they are used, so the reference scenarios keep their hashes.
Blocks that begin after the run's end are not drawn, so the last five minutes lack the cost of preparing for them. That slightly favours the notice.

**Trials.** A report once showed "kept" for a lost disk in a run without faults. It now counts the occasions for each promise, and says "not tested" for none.

**A winner.** On `laptop` one policy's miss ranged over 2.7 points between two seeds, while its gap to another ranged over 0.8. So gaps are taken seed by seed.
"Least on every seed" then named a winner by chance, which [the interval](paired-gains.md) has replaced.

**Stray points.** Refusing the file would make people edit a recording by hand for one bad fix, and a median filter would move good points without a word.
So a recording is cut at every impossible step, and what cannot be joined to its longest stretch is left out and named. None of four recorded GPX files loses a point.
