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
| 54801955 | `survives/let-go-early` | Two holders each gave up their pin within 4 s, while the owner was deaf. That is [1489](bugs/1489-two-thirds-give-way.md) |

At 459ca162, none failed of 4,983 seeds from 54900000. That run was stopped early.

## Stories on more seeds

At 65c35d79, 129 stories of links, starts and doubt were played on seeds 7 to 36. Seed 33 showed the rest of [1322](bugs/1322-holder-hears-only-others.md).
On seed 27, a wiped device's first read is refused as `catching-up` after 5 s, in `TestANewDeviceAnswersReadsWhileItsCatalogComes` and `TestADeviceWhoseCatalogNeverComesServesOnlyOnItsNeighboursWord`. The second fails so at 5c7bf6ee too. Its item is looked up within 2.5 s, and what holds the read after that is not traced.
