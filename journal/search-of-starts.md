# Checking a start against its neighbours

The search's rule `level-too-soon` reads greetings and their answers off the simulated air. In the step in which a device becomes level, it compares that device's catalog with those of the devices that answered.

| Planted fault | Seeds that failed | By other rules |
| --- | --- | --- |
| Level at the first neighbour that is matched | 16 of 300 | 0 |
| Level once the fullest is matched, without waiting for the others | 3 of 2,000 | 0 |

With no fault planted, one of 2,000 failed, which is not counted above. That was [bug 1382](bugs/1382-catalog-without-mass-taken-for-empty.md).

The rule leaves out far ends, answers that come after the first 1.4 s, and the 10 s for which a steady neighbour is awaited. Stories do not use it.
