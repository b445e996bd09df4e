# 3003: the base with the last copies was `well`, and "safe to switch off"

**Fixed. Found** by a model testing retirement from outside, with `last_base_is_safe_to_switch_off`.

**Cause.** `only here`, the vitals and a handover's cargo all come from `Shelf.Bodies`, which leaves out the pins at rest.

**Fix.** A pin at rest counts as only here unless a linked mate, which is not low or leaving, has shown it in its present run. A handover wakes those pins, 5,000 at a call, so that they are cargo like any other. With `--to`, only a mate that is named counts. They rest again once a mate has shown them.

Listing them on the shelf was rejected, since every review would go through a million bodies.

**Cost.** A base goes through its bodies for each status, and every 15 s for its vitals. It shows as `only-copy` while the link to its mate is down.

**Test.** `TestTheLastBaseSaysSoAndHandsOverWhatRests`.
