# 1625. In a crowd a device did not hear its mate, and status blamed a firewall

**The cause is named; the limit stays.** **Found** by a model, with 130 simulated stations.

**Cause.** Linux keeps 128 stations of an ad hoc network, and drops the data frames of any other. That number is compiled in.

**Fix.** The node counts the stations by nl80211. Status and a refused write name a full table. The device that is not heard now points to the other's status, and no longer only to its firewall.

**Not built.** A privileged service could delete the weakest stations, but the next frame of the crowd would take each place. The lab's radio still has no such limit, so its figures for over 128 devices in one place are too good for Linux's ad hoc mode.

**Test.** The step `crowd` of `TestAHandheldRejoinsByItself`.
