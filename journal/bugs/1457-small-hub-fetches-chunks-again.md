# 1457. A hub with a small budget is sent large bodies twice over

**Open.** **Found** by a model testing links from outside, as a lead.

**Showed** on real nodes. A hub of 3 MB lay between links of 2 and 0.5 Mbit/s, and the far van kept seven photos of 1 MB. After 200 s the hub had been sent 13.6 MB, and the van had four.

**Cause.** The hub fetches every chunk that is wanted at once, and drops them before their turn on the slower link. One that has the earlier versions also fetches the new ones for itself.

| Tried | Result |
| --- | --- |
| Not seeking the chunks that would not fit | No gain: the far end's want still gave them their worth |
| Taking that worth away too | In the simulator the hub was sent 7.6 MB and not 14.6, and the van had all after 128 s and not 222. On real nodes it was 10.4 MB and 139 s. It went in, and is undone: a second tester cut one site's link, and the chunks that could not come then took every turn. A photo from another site was lacking after 120 s, and had taken 5 |
| Renewing outdated copies by turns | No gain |

Left to try is the second, with turns that go to the least lately sought.

**Test.** `TestASmallHubFetchesChunksNoFasterThanItPassesThemOn`, marked.
