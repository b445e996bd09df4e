# 311. In `storms` at full size, two devices starve on one item

**Found** by the checker, in `cairn lab sim storms` at 96e4486.

**Showed** as `channel-busy` for about 15 minutes, for an item of 132 KB that both read every few seconds, with a holder one good hop away. The rest of their crew had it after about 150 s.

**Cause**, from a story with the same symptom. A device that misses much has each waiting read count for little, and its cache had no place for the item. So the want stayed below the price, and the reads that it had already cost counted for nothing.

**Fix.** Once an item has been missed beside a holder for a minute, and once for every 2 KB, each further read counts twice as much as the last, until the item has had the air.

**Cost.** On `storms --crews 10 --seconds 600`, one run each, the miss went from 33.9% to 34.0% with a first form of this rule.

**Test.** `TestALargeItemThatIsReadAgainAndAgainOutbidsBusyAirInTheEnd`, which failed before on 6 seeds of 6, and now takes 72 to 74 reads.
`storms --seconds 900` at full size then broke no promise. Its whole 1,800 s were not played again.
