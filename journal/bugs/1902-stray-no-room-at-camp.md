# 1902. A write at camp is now and then told `no-room` beside a base of 200 GB

**Open, and not traced.** Nothing is lost. **Found** by [an outside check](../outside-check-of-camp-and-texts.md), in 5 of its 6,590 writes under faults.

**Showed** once on a second base, at about the time when the first was stopped with SIGTERM. The other four were not recorded with their times. The answer advises deleting items, which would not have helped.

**Guesses.** A far end that hands over or whose disk stalls refuses, and `answer.go` calls any refusal `no-room`. The machine was heavily loaded. Two tries to get it by stopping a base failed, so there is no test. See also [1507](1507-no-room-beside-a-device-with-room.md).
