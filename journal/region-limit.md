# A limit for `region`'s miss

**Without doubt, `region --crews 313 --seconds 900` could miss about 14% at best, and about 18.5% if devices must learn demand as they do now.** That is the best schedule known, and no proof.
All figures are of seed 8801, scored from 300 s. **M** marks what was played or counted, and **E** arithmetic.

## A site's own items

The model is that of `harbor` in [a rally's transfers](a-rallys-transfers.md). It plays the lab's radio frame by frame, with beacons and lists, but knows demand and holdings for free, and has no writes, rests or links.
We gave it each site's movement, 1,000 items a crew in `region`'s sizes with 300 bytes for a commit, 15.2 reads a crew and second, and the peak. A short item takes a short frame. The model holds at most 64 crews.

| Crews of the site | 25 | 38 | 63 | 78 | 109 |
| --- | --- | --- | --- | --- | --- |
| Its own reads, % of all in the region (M) | 7.6 | 11.6 | 19.2 | 23.6 | 33.0 |
| The model's miss of those, % | **4.9** (M) | 6.4 (M) | 9.0 (M) | 10.0 (E) | 11.7 (E) |
| What a crew takes in, MB (M) | 38 | 40 | 40 | | |

The last two follow the logarithm of the crews. A crew's intake is the same at any size, while the quarter of its reads that go anywhere in the site are spread over more items. Those are four fifths of the model's misses.

Free knowledge of demand flatters the model more than in `harbor`, since a device here reads a fifth as often. In the replay of `BenchmarkMiss` at 20 KB a second, true rates take the site of 25 crews from 13.1 to 10.0, and that of 63 from 17.3 to 13.6 (M).

## Other sites' items

We counted these from the movement, outages and reads, with islands by links of up to 130 m, every 10 s.

| (M) | Of all reads, % | Of far reads, % |
| --- | --- | --- |
| Far reads | 5.0 | |
| With no working van in the reader's island | 1.4 | 27 |
| The same, or over 4,000 bytes | 1.9 | 39 |
| Not of the thousand far items that the site reads most | 3.2 | 65 |

The last row is the one that binds. A far name is flooded over the whole site, which takes about 100 ms of air at the largest (E, from 23 ms at 25 crews), and 75 ms save one read of the site's own items.
So only a name that is read again pays. The largest site reads 28,000 far names in 63,000 reads.

## The sum

| Points | Free knowledge | Demand is learned |
| --- | --- | --- |
| Own items (E, from the rows above) | 9.1 | 12.5 |
| Far items, if all but those with no van or over 4,000 bytes came for nothing; or only the most read | 1.9 | 3.2 |
| Devices without power, of which a tenth would have missed anyway | 2.9 | 2.8 |
| | **13.9** | **18.5** |

For the rig of [region-miss.md](region-miss.md), which is the site of 25 crews, the limits of own reads are 4.9 and about 8. Cairn missed 13.9 there at a91369f5.
