# 1506. A pin that has rightly ended disagrees with its file's name

**Open; no fix was tried,** for lack of time. **Found** by `lab search --wide --holders`, and traced by a model. In both seeds the highest version is pinned and synced on two other devices.

| Seed | Rule | Cause |
| --- | --- | --- |
| 74200341 | `unsafe-handover` | The checker's. The device had let an outdated backup go 3 s before, and had not synced the new name of its file. The checker goes by that name, and the successor's holders had not been heard in this run |
| 74200841 | `pin-not-synced` | The product's. A surplus backup is released while its card fails. The device then reports the pin again, though the card has the file as a copy. Its bytes are whole |

**Test.** `TestSeedsOfOpenBugs` is marked, each seed for its rule. Neither has a story, so a change to the node may redraw them.
