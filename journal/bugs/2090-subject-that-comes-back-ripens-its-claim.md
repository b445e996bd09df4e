# 2090. A neighbour that had left and came back stopped reads at all sites

**Fixed.** **Found** by tracing every claim in `region --crews 100 --seconds 180 --measure-from 60 --seed 6401`, which refused 1.35% of reads as `catching-up`.

**Showed.** Of 231 claims in that run, about 150 were on neighbours that had fallen silent as their crews walked off. Each is of all owners, since no tally can come. One ripened, and reached all five sites within seconds.
Its maker had last heard the subject at 111 s, made the claim at 132 s, and had given the gap up by 142 s. At 152 s another crew met the subject, and renewed the claim at an age of 41 s. By then the subject had news in 15 lots from elsewhere.

**Cause.** A claim that has been renewed ends 6 s after its last gap. One that never was could only lapse, after 24 s, and so outlived its gap for long enough to be ripened by the next meeting.

**Fix.** Its maker ends it 8 s after the gap has ceased to count, unless anybody has renewed it. A device also asks for a tally as soon as it has a gap to the subject of any claim, and not only once its own gap is 20 s old.

**Why Converged is no weaker.** A gap that is given up before 20 s never gets a claim at all, and a renewed one already ended in this way. Whoever hears the subject meanwhile renews the claim, and that outranks the end.
A claim on a radio that hears no call still only lapses, since nothing can show that one to have left ([1322](1322-holder-hears-only-others.md)).

**Not built.** A claim of all owners could ripen at 50 s in place of 40. That would have hidden this one too, but halves the time that doubt has to cross an island.

**Test.** `TestAClaimOnASubjectThatHasLeftDoesNotRipenWhenThatComesBack`.
