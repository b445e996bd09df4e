# 3662. A passing vehicle stops a site (open)

**Found** by a model that traced every claim of a run of 5,009 processes (`region`, seed 61001). It is of the second kind in bug 2430. No promise broke.

**Seen in that run.** A courier with a healthy radio drove past one crew after another at 15 m/s. One hearer made a one-way claim on it, of all 32 lots.
That stood ripe for 64 s, from 452 to 516 s, over all linked islands of its site and part of the next. It made 109,000 of the run's 435,000 `catching-up` refusals up to 683 s.

**Seen in the rig.** One device of nine hears a courier well for 25 s, which alone casts no doubt. Seven others then hear it faintly, each for 10 s, and it hears none of them.
A device that never hears it is in doubt for 78 s, on each of six seeds.

**Cause in the rig.** `weighOneWay` in `news/one_way.go` lets any link under 15 s old, whose neighbour has not yet listed this device, renew such a claim for 24 s.
With `l.Age < judgedAfter` taken out in a scratch copy, the rig has no doubt, and the two tests in `one_way_test.go` still pass. Nothing else was run on that copy.
It is no proven fix, since a broken radio that is heard by short turns may then cast no doubt.

In a first form of the rig, without positions, taking it out only cut 82 s of doubt to 78. There the faint hearers' ordinary gaps renewed the claim too, in `pressGaps`.

**Only inferred.** Which rule renewed the claim in the large run was not traced. The rig has no motion and no links between sites, and only ten items of one owner, so it shows neither the claim's width nor its spread.

**Next.** Let no link renew a one-way claim if positions show it to be too long and it is not heard well.

**Test.** `TestACourierThatIsOnlyHeardFaintlyInPassingKeepsNoDoubtAlive` is marked.
