# 1506. A pin that has rightly ended disagrees with its file's name

**The product's half is fixed,** and the checker's is open. **Found** by `lab search --wide --holders`, and traced by a model. In both seeds the highest version is pinned and synced on two other devices.

| Seed | Rule | Cause |
| --- | --- | --- |
| 74200341 | `unsafe-handover` | The checker's. The device had let an outdated backup go 3 s before, and had not synced the new name of its file. The checker goes by that name, and the successor's holders had not been heard in this run |
| 74200841 | `pin-not-synced` | The product's. A surplus backup is released while its card fails. The device then reports the pin again, though the card has the file as a copy. Its bytes are whole |

**Fix.** With four holders more thirds give way, and `pin-not-synced` failed 3 of 1,500 seeds. The store now counts such a body as a copy until its old name is synced again.

**Tests.** `TestAnUndoneReleaseIsNoPinUntilItsNameIsSynced` failed without that. `TestSeedsOfOpenBugs` is marked for the first seed, which has no story, so a change to the node may redraw it.
