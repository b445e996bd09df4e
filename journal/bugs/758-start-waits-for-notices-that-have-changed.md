# 758. A starting device waited 10 s for notices that no longer existed

**Found** by `TestRunPlaysEveryFaultAndRecordsEveryOperation`, in which a wiped device served nothing. We first suspected load, or the new lookups. It came with the fix of bug 831.

**Cause.** Reads waited for a share of notices with a certain sum, or from a certain neighbour. If a notice was settled meanwhile and another neighbour sent the new share first, neither ever came. A lost share was not asked for again either.

**Fix.** While reads wait, the device sends that neighbour its summary twice a second, or less often on slow air, and gets one back. A sum that agrees ends the wait, and one that differs has the share sent.
Ending the wait on any neighbour's share would be simpler, but that one may lack the notice.

Real runs of that test, 14 to 16 at once:

| | Runs | The wiped device served nothing for 10 s |
| --- | --- | --- |
| 4799939e | 14 | 0 |
| with the bug | 46 | 6 |
| fixed | 64 | 0 |

Its first answer now comes after 2.2 to 4.2 s, against 2.4 to 4.0 s in 4799939e.

**Test.** `TestAStartDoesNotWaitForNoticesThatHaveChangedSince` in `custody`. Two stories with like faults did not show the bug, and were not kept.
