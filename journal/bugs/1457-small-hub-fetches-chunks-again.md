# 1457. A hub with a small budget was sent large bodies twice over

**Fixed for what it relays, and open for what it renews.** **Found** by a model testing links from outside, as a lead.

**Showed** on real nodes. A hub of 3 MB lay between links of 2 and 0.5 Mbit/s, and the far van kept seven photos of 1 MB. After 200 s the hub had been sent 13.6 MB, and the van had four.

**Cause.** The hub fetched every chunk that was wanted at once, and dropped them before their turn on the slower link.

**Fix.** It fetches for a link only as many as its free budget holds, or half of its room for transfers (`roomToRelay`). A waiting read's are not held back. In the simulator it is sent 7.6 MB and not 14.6, and the van has all after 128 s and not 222. On the real nodes it was 10.4 MB and 139 s, in one run.

| Tried | Result |
| --- | --- |
| Only not seeking the further chunks | No gain: the far end's want still gave them their worth |
| Renewing outdated copies by turns, as far as they fit together | No gain, so it is not in |

**Cost.** With a full default budget, about 1.2 MB of a keep's chunks are sought at a time for each link.

**Left.** A hub that has the earlier versions also fetches the new ones for itself, and they evict each other. It is then sent 11 to 16 MB.

**Test.** `TestASmallHubFetchesChunksNoFasterThanItPassesThemOn` failed before. Its case of edits is marked.
