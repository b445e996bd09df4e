# 626. Places and holders are told more often than they change

**Found** by `TestADeviceRestartsEveryFewSecondsAndFloodsNobody`, whose frames filled 1.02% of the channel on seed 2. Its limit is 1%, or 450 KB.

**Cause.** We added up the messages of its three minutes by kind, on seeds 1 and 2.

| KB | 92606ff | Before | Fixed |
| --- | --- | --- | --- |
| Word of devices, which now has their places | 53 to 54 | 71 to 73 | 64 to 65 |
| Verdicts, which now name the holders | 3 to 5 | 9 to 12 | 6 to 7 |
| Handshakes of thirds, on seed 2 alone | 0 | 31 | 25 |

The handshakes are no effect of the restarts, and are needed. They look like the pins in another group, which wait for quiet air, and on that seed fall into the watched minutes.

**Fix.** A device that stays within 20 m tells its place in every fourth beacon, and word that is only repeated has no place. A verdict says in one byte that a version has the holders of the one before.
A limit of 5 m saved little, since a fix wavers by more.

**Cost.** The place of a device that stands still may be four beacons old.

**Result.** Seeds 1 to 10 fill 0.89 to 0.98%, and eight of them at most 0.91%. At 92606ff, seeds 1 to 4 filled 0.84 to 0.90%. **The margin on a seed with those handshakes is still thin.**
The largest parts have not grown: inventories take 106 KB, and the audits of the restarting device about 40.

**Test.** `TestADeviceTellsItsPlaceAtOnceOnlyIfItHasMoved`.
