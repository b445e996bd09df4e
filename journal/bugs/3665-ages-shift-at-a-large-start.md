# 3665. After a start of thousands, whole sites' ages were seconds out (open)

**Found** by the lab's checker, in [run 4](../time-at-full-size.md) of 5,009 processes: 425,088 violations of `whole/wrong-age`. Runs 2 and 3, of nearly the same code on another seed, had none. The run was valid.

**Showed** from the sixth second. The first ages were 2.1 s too low, on one machine's devices. We then looked at reads of seeded items in the first 200 s, by machine.

| Site | Error of most ages, from 20 to 40 s |
| --- | --- |
| 0 and 3 | under 1.5 s |
| 1 and 4 | 2 to 3 s too high, on about half of the reads |
| 2 | 9 to 21 s too high |

The errors followed sites and not machines. They grew for about a minute, and the largest then settled at 5 to 10 s. The checker does not say whether those ages were marked as resting on a wall clock.

**Cause, not found.** We take it for the product's. It is not the lab's fault of run 1, where links worked before time 0, since that showed from the first second and on the vans.
After a start all of a catalog's ages share one guess, and `takeAge` in `news/ages.go` moves them all by the disagreement of one notice. So a notice that is stamped or heard seconds late could shift a catalog, and its neighbours' after it. Ticks were up to 230 ms late then, and devices ran at niceness 19. That is a guess.
**It may be new.** The build from before the work on speed had none on the same seed, machines and lab, in one run. 1183babc and 4066e2ac touched these walks, and left the simulator's records identical.

**No fix was tried.** Start with a site of `region` as real processes, and stall some devices for 2 s in their first seconds.

**Test.** None, since it has been seen only once, at that size.
