# 1385. A program's TAK word replaced one whose body had never come, and an unchanged one settled a dispute

**Found** by a model testing the fix of [1300](1300-programs-word-without-server.md) from outside, on real processes. 0f21b032 has both too.

**Showed** as bugs 1359 and 1261 had for phones: "GAS LEAK" left the map, and nobody was told.

**Cause.** The stamp named all earlier words in the catalog. It knew a repeat only by its own item.

**Fix.** It names only those whose bodies the device has. A repeat is whatever says the same as any word that stands, but for an ending with a later time.

**Cost.** A device without `--tak` holds only emergencies and what has been read there. So a program has to read an event, or `/v1/features`, before it can replace it there.

**Test.** `TestAnUnchangedPutAtAnotherDeviceSettlesNoDispute` in `internal/tak`, and the seeded test of bug 1383.
