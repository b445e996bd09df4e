# 1850. Radios are not quiet while a large camp hands over

**Open.** **Found** with 258 real devices that were plugged in at once, each with 5 MB to keep. Each radio sent 47 kbit/s over the 50 s of the fill, against an aim of 20. With 120 devices and a fill of 189 s it was 7. Nothing was lost or late.

**Cause.** Not known. A guess: devices ask for other crews' work before the base has it, and so mark it as passed over. That mark stays, so a mate that gets the item from the base a moment later sends it by radio.

**Next.** Play that in a story, with a base that takes 20 s to get the work. If the guess holds, leave to the base whatever a neighbour has only just been stocked with.
