# Checking a start against its neighbours

The search's rule `level-too-soon` reads greetings and their answers off the simulated air. In the step in which a device becomes level, it compares that device's catalog with those of the devices that answered.

| Planted fault | Seeds that failed | By other rules |
| --- | --- | --- |
| Level at the first neighbour that is matched | 16 of 300 | 0 |
| Level once the fullest is matched, without waiting for the others | 3 of 2,000 | 0 |

With no fault planted, one of 2,000 failed, which is not counted above. That was [bug 1382](bugs/1382-catalog-without-mass-taken-for-empty.md).

The rule leaves out far ends, answers that come after the first 1.4 s, and the 10 s for which a steady neighbour is awaited. Stories do not use it.

## 10,000 seeds with links

`lab search --chain --first 54800000 --seeds 10000` at 5c7bf6ee served no old version. Three seeds failed.

| Seed | Rule | Cause |
| --- | --- | --- |
| 54804481 | `converged/not-erased` | By its records, the rest of [1133](bugs/1133-excuse-for-bytes-under-a-deletion.md): a wiped owner saved an edit with no base while its backup was out of reach. The last body stayed, set aside |
| 54809221 | `level-too-soon` | The rule's mistake. The device that had answered crashed within 0.2 s of getting the version, and came back without it. The rule excuses that only after a replaced disk. It passes with that excuse widened, which we only tried |
| 54801955 | `survives/let-go-early` | Two holders each gave up their pin within 4 s, while the owner was deaf |
