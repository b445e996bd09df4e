# 420. A masked layer is placed at 0,0, and Windows-1252 is called UTF-8

## The mask

**Cause.** Far positions were left out of the place only if they were under a quarter of all. A mask has five corners, and a small hole as few.

**Fix.** A shape that spans 140 degrees of latitude is no part of a layer that has anything else. Longitudes cannot tell, since masks run from -180, 0 or -360.
An outline of over 500 km, around something under a twentieth of its size, stays in the extent but does not set the place.

**Not chosen.** Placing every polygon at its holes puts South Africa in Lesotho, and misses a mask that is a feature of its own. Dropping every vast
outline from the extent would hide a storm's warning area from `--near`.

**Cost.** A large country's outline with one marker is placed at the marker.

**Test.** `masks_test.go` in `internal/whereabouts`.

## The charset

**Cause.** Go's tables add `charset=utf-8` to every text type, and an edit kept the earlier type.

**Fix.** A type that `put` chooses or keeps loses that claim if the body is not UTF-8, and `put` says so. It guesses no other charset, since any bytes are
valid in many, and it never converts a body.

**Test.** `as_saved.txtar` in `cmd/cairn`.
