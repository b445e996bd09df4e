# 1106. A superseded event was served as current, good for a day

**Found** by a model testing TAK from outside, on real processes.

**Showed** on a device that had the news of a large shape's edit, but not its body.

**Cause.** The picture knew only the bodies that were here.

**Fix.** It now has each item's latest version from the catalog, beside the latest body. If the word that stands, on whichever device, has not come within 3 s, clients get the last one marked `OUTDATED`. It stays on their map, since an old hazard is better than none. So does an event whose new version cannot be read. Clients are also told of an emergency that has not come, of a conflict, and of a device that has lacked news for 30 s.

**Test.** `TestASupersededEventIsMarked` and `TestClientsAreToldWhileTheirDeviceLacksNews` in `internal/tak`.
