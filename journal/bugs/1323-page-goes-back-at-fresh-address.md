# 1323. The page can go back to an older version at an address that is typed afresh

**Open.** This is the remnant R2.8, which a model found as it listed the promises.

**Shows** when somebody has read an item on one device's page, and types the address of another device that is cut off.

**Cause.** A browser keeps each address's floors apart. [155](155-documents-disagree.md) shows that no page can tell this reader from a new one, and lists the options. One host name for all devices would share the floors, but needs a name service on each phone's network, which Cairn does not run. It was not tried.

**Why no rule ends it.** The cut-off device has never heard of the newer version, and the browser sends it and shows its page nothing of another address. So the only rule that never goes back is to show no item to any new reader on a device that may be cut off, which every device may be. The reader has to carry the floor, as the item's link does.

**Test.** The end of `TestThePageNeverGoesBackAtAnotherDevicesAddress` in `internal/page` is marked.
