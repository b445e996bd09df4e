# 42. The overload plan of 640 devices loses saved versions

**Found** by the black box at 41fce4a, in one run with 116 wipes in 6 minutes. It was played again at b333c48, on a machine that stalled once.

**Showed** then as repairs of up to 279 s, and 85 saved versions with no pinned file and no excuse. From about 300 s, when the crews close up, under 15% of writes were saved.
Half of the audit's reads got `catching-up`, though the load had ended. One wrong answer was traced, which is bug 262.
In the three items traced for `latest-not-on-top`, the owner had signed again as it should, but no read could get that version.

**Cause.** In the worst places the repairs alone need [89 to 115% of the channel](../outside-check.md). Beyond that, the channel collapses, and stays so after the load. The simulator shows the same.
Three starts a second greet for up to 10 s each, and every greeting draws about six answers. Then comes talk that keeps to no share of the channel.

| Seconds into the simulated plan | Repairs, % of airtime | Notices and sketches | Inquiries | States and beacons | Wants |
| --- | --- | --- | --- | --- | --- |
| 280 | 25 | 14 | 2 | 5 | 1 |
| 340 | 6 | 29 | 14 | 15 | under 1 |
| 460, with no load since 401 | 9 | 15 | 36 | 17 | 10 |

**Fix.** **Open.** Nothing below ended the collapse, so none of it was kept.

**Tried** on the plan's crowded part, with 100 s of load and 75 s of calm, one draw each. The figures are from 60 s into the calm.

| Change | Versions listed with one holder | Devices in doubt |
| --- | --- | --- |
| none | 1,810 | all |
| a device that lags begins no inquiry, limits its urgent wants, and repairs before it is level; questions slow down with the channel | 1,505 | all |
| the first and third of those, and no reminders among over 32 neighbours | 1,516 | 94% |
| all of these, and greetings slow down | 1,182 | half, and all again 10 s later |

What was left was surveys of guessed ages, which every device repeats each 4 s, and many repairs that speak at once and collide. Those are the next things to try.

**Test.** `TestLargePlans/overload`. It needs the machine to itself, so CI does not play it. Its mark names the rules recorded at 41fce4a, and the later run broke more.
