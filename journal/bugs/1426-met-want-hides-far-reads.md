# 1426. A want that had been met held up reads at the far end

**Fixed.** **Found** by `lab search --chain`, seed 54402820, and traced by a model at f04b7324.

**Showed** as `no-holder` after 20 s, with every link up and idle.

**Cause.** A link's end asked its far end for an item, got it by radio, and evicted it before its next look at its wants. So it never took the want back. The far end then took its own neighbour's read for an echo of that want, and asked nobody.

**Fix.** A read's want is marked when its version arrives, and taken back at the next look (`uplink/serve.go`). It costs nothing.

**Test.** `TestAWantThatWasMetByRadioHoldsUpNoReadBeyondTheFarEnd` failed on 4 seeds of 8, with a third of its reads. The search's seed passes at f04b7324 with only this change.
