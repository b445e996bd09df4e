# 3002: damage on a base stayed unnoticed

**Fixed. Found** by a model testing retirement from outside, with `bases_compare_without_reading`.

**Showed** as ten damaged notes on one base. Both showed no risk for two minutes, and the other's disk then took the notes with it.

**Cause.** A base said `kept` of a pin at rest without reading it. Only the store's scrub read those, one in 2 s, which is 23 days for a million. Damage that was found was sought only as an ordinary copy, for a minute.

**Fix.** A base sweeps all that rests, on the disk's thread: first after a start, and then every 5 minutes, at up to 1,000 bodies or 16 MB a second. It says `kept` only of a body that it has found sound in this run. It asks its mates for a damaged one until that is back, and pins it. Status has the count and the age of the last whole sweep.

Reading each body as its claim is judged was rejected. That is 48 cold reads under the node's lock for each message, and finds nothing between two starts.

**Cost.** After a start, the mate counts a retired version as only its own until the sweep has passed it, which takes about 20 minutes for a million. A base with an old disk is whole only after that.

On real processes and a busy machine, a first sweep over 40,000 small versions took 49 s and a third of a core. A million was not played.

**Test.** `TestABaseFindsAndMendsDamageInWhatRests`.
