# `region` at full size

## The question for real machines

**Do 3,200 real processes keep the promises and the simulator's miss, while links have real delay and a site loses power at peak load? If so, how far do 5,000 get?**

The simulator cannot say. Computing takes no time there, so a base or a van that needs more than its core looks well. Its power cuts are a model, and its links have no TCP.

One machine cannot say either. On 32 busy cores, 64 devices and a base ran as three parts on loopback for 90 s, with `region`'s 200,000 names. A device took 4% of a core, its start included, and 52 MB. The base took 89% and 271 MB.
So 3,200 need about 130 cores and 170 GB, and twice the cores if they are not to wait for each other.

**Plan.** 40 machines of 8 cores with 80 devices each, and one for the hub. They play `region --seconds 900 --seed 771`, whose peak lasts from 405 to 495 s.
The eight machines of the third site lose power in that peak, with what they had not synced, and are started again after about 90 s.
The answer is yes if the checker finds no violation, the run is not void, and miss is within 2 points of the simulator's.
