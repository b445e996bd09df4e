# Floods on a mesh

## The problem

On a mesh that floods, 30 devices that started together jammed it ([bug 2151](bugs/2151-a-large-flooding-mesh-collapses-at-a-joint-start.md)). Eight crews that met did the same, and served outdated copies for over a minute ([bug 1720](bugs/1720-long-mesh-without-positions.md)).

We counted the test bed's multicasts by kind. Nearly all were the kernel's questions for hardware addresses: 80 to 100 a second, two thirds of them for IPv6.
Where 18 devices hear each other and each repeats it three times, one takes 27 ms. So the mesh carries about 35 a second, and unicast waits in the same queues.

| What fed the jam | Floods |
| --- | --- |
| Each device announced itself as it started, and every chooser knocked at each announcer | the square of the devices |
| Every follower answered each announcement of another island | one for each device |
| A new seat asked for all its addresses at once, from both ends | 7 for each device |
| The kernel repeats a question each second, and Cairn kept it doing so | three times those, and then without end |
| After 1 s the other family was tried too. After 5 s the chooser and the neighbours were given up, for new ones | all of it again |

The simulator has no hardware addresses, but the first row alone was enough: `harbor --mesh 50M` never formed its graph, and missed 98%.

## How it was tried

The overlay's tests now have the simulator's mesh with Linux's table of addresses on top (`bridge_test.go`). A run takes a second. It is harsher than the bed: there 18 devices start without trouble, and here they took 10 to 15 s.
The figures are the seconds until neighbours join all devices, over four to six seeds. "Row" is eight crews, each of which hears the next. "Noise" is four floods of each kernel's own, as when an interface comes up.

| Each row adds to the last | Row of 48 starts | With noise | Row of 48 meets | 48 start in one place | Row of 96 starts |
| --- | --- | --- | --- | --- | --- |
| Before | over 90 | over 90 | over 90 | over 90 | over 90 |
| The lowest announces first, and the rest keep quiet. Probes try one new address at a time, and any answer gives the next turn | 3 to 88 | over 90 | 1 to 74 | over 90 | over 90 |
| Knocks take turns too, two followers answer an announcement, and waits grow with the delay | 3 to 15 | 31 to over 90 | 1 to 4 | over 90 | over 90 |
| Only the tried address's own answer gives the next turn. Quiet lasts until the network is seen to be clear | 5 to 8 | 17 to 23 | 1 to 4 | 23 to 77 | over 90 |
| Pauses are random, and longer by eight times the lateness | 7 to 10 | 24 to 28 | | 26 to 61 | 44 to 115 |
| **A prompt answer ends the pause, once none has been late for 3 s** | 6 to 9 | 18 to 29 | 1 to 6 | 17 to 58 | over 150 |

The parts of one row were not measured apart. The last row is a trade. Without it the bed's jam ended after 12 s, but the devices then sat out their pauses, and four of eight crews could not be named in time. The row of 96 broke the minute either way.

| Not taken | Result |
| --- | --- |
| Turns of their own for knocks | 48 in one place took 28 to 54 s, against 27 to 36. A knock now only jumps a neighbour's try |
| Halve the lateness at each prompt answer | Faster for 48, but the ends of a row see a clear network while its middle is jammed |
| Ignore the delay of announcements, since they are only hints | 48 in one place took 40 to over 150 s. A device that is alone sees nothing else |
| Keep quiet for as long as a lower device is heard | Not built. One that hears nothing, behind a firewall, would silence all. With up to three such, the rest now join within 10 s, at 200 seeds each |
| Put hardware addresses in the cards | Not built. It needs privileges, and is wrong behind a router |

## On real nodes

48 nodes of `mesh.py flood-thrice --crews 8` with `--mesh`. For the merges, each crew held the others' records and parted for 50 s. The records were overwritten, and the kernels' idle entries flushed, as after a longer parting.

| | Before | After |
| --- | --- | --- |
| Started 16 at a time: crews named; idle air | 0 of 8; 120% | 8 of 8; 5 to 6%, in two runs |
| Last outdated answer after a merge, asked about every 5 s | 73 s, when the run ended | 5.6, 6.1 and 6.1 s |

Three merges after only 25 s apart, with no flush, had been quick before too: the kernels still had the addresses. That is why bug 1720 seemed rare.

## What it costs

- A device announces itself up to 0.4 s after its start, and not at once.
- Beside a lower device that hears nothing, the others take about 6 s to find each other.
- In a jam, a dead chooser or neighbour is given up later, by up to 24 s.
- A stranger on the network who replays the announcements of many choosers can keep them quiet. It could jam the network as well.

`harbor --crews 3 --seconds 150 --read-rate 40 --write-rate 1 --mesh 50M` misses 20.9% on seeds 5 to 10, where it missed 24.2, and the radio misses 24.6. It gained on every seed; why was not traced. 150 seeds of `lab search --mesh --wide` broke no promise.

What is left is in [bug 2290](bugs/2290-a-crowded-flooding-mesh-still-jams.md) and [bug 2291](bugs/2291-one-chooser-cannot-serve-a-district.md).

## A changed test

`TestARowOnAMeshConvergesAfterASplitAndALostDisk` wanted the cell at one end of its row to have five to eight devices. That is luck: the earlier build fails it on 5 of 12 seeds. It now wants that of three quarters of the devices, and no larger cell anywhere.
The overlay's tests count two devices as linked only if the addresses are open as well, which is stricter.
