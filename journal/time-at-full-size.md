# Where the time goes at full size

## The questions for other machines

1. **Why did `harbor`'s 640 processes miss 20.8% where the simulator misses 17.9?** They ran on four machines, with a lab that was 55 ms late. The same seed on one quiet machine of 32 cores tells the lab's share from the product's. The development machine is busy with other work, and has too little disk.
2. **Do 5,009 processes still collapse, once the lab keeps time, and what do they wait for?** They need about 160 cores and 400 GB. The simulator cannot say, since computing takes no time there and the collapse began with a slow base. The run is played before the changes, and again after them.

**In short: the runs are now valid, and the collapse is not ended.** On a new seed, miss went from 88.0 to 78.9%, against a limit of 14 to 18.5. That run also gave [wrong ages](bugs/3665-ages-shift-at-a-large-start.md).

## `region`, before and after

    cairn lab run region --crews 313 --seconds 900 --seed 61002 --out DIR --part I/52 --bare-hub --hub HOST:PORT --secret-file FILE --force

Fifty virtual machines of 8 cores had about 100 devices each, and the hub had one more. The base had a machine of 2 cores, and one thread. Their speeds may differ by a factor of two. The third site's machines lost power from 448 to about 545 s.
Each column is one run, scored from 300 s. *Before* is b7868775 with the lab's three later commits, so its product is a91369f5 and two fixes of holders.

| | Before | After, at ed566e85 | The limit or bar |
| --- | --- | --- | --- |
| The lab's lateness at the 99th percentile | 28 ms | 24 ms | 100 ms |
| Violations | none | **425,088 wrong ages**, and no other | none |
| Miss, of which 5.2 are on devices that were down or silent | 88.0% | **78.9%** | [14 to 18.5%](region-limit.md); the bar is 30 |
| `catching-up`; in the last two minutes | 74.5%; 92% | **64.9%; 77%** | 1%; 0.5% |
| A read: typical; slowest 1% | 5.0 s; 5.1 s | 5.0 s; 5.0 s | |
| A saved write: typical; 90%; slowest 1% | 0.33; 1.4; 4.0 s | 0.22; 0.8; 2.3 s | |
| Saved in 5 s | 95.8% | 99.2% | 99% |
| Far reads that were answered, by site | 0.1 to 0.5% | 1.4 to 2.8% | about 35% pay for their air |
| A device's miss: the median; 90%; the worst | 91; 98; 100% | 81; 91; 100% | |
| Filling the budget | Not reached: 7 MB | Not reached: 12 MB | |
| Computing: a device | 3.2% of a core, 45 MB | 2.7%, 43 MB | 0.4%; 64 MB |
| Computing: the base, in spells of 30 s | 38 to 55% | 18 to 27% | 5%; the bar is 10, and 20 at the peak |
| Computing: the median machine; time that its host withheld, and the worst's | 43%; 2%, 20% | 31%; 1%, 13% | |
| Sending | 1.3% of the time. The air has 17% bodies, 35% news and 19% other control | 1.1%. 36%, 13% and 18% | |
| On disk: the median machine; the busiest | 14%; 35% | 15%; 27% | |
| Share of all waiting that ended in `catching-up` | 97% | 96% | |

**Devices wait, and machines are not busy.** The worst tenth of devices are whole crews, on many machines, and every site refused over half of the reads of its own items. So the last were last for want of an answer to a claim, and not for a slow machine.

The earlier run of 68afbae6 missed 66.9%. It was void, and gave every device all names, so it cannot be compared: now a far read must look its name up, and a courier brings new names.

## All five runs

| Run | Build | Seed | Valid | Violations | Miss | `catching-up` | Saved in 5 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 9e328b7d: the base, returning links, claims that spare sites, couriers that stow | 61001 | no, 110 ms | wrong ages, by [a fault of the lab](lab-at-full-size.md) | 82.7 | 68.8 | 95.7 |
| 2 | And a firm share and filters for far names (3602, 3563), and 3660 | 61001 | yes | none | 51.4 | 29.0 | 98.8 |
| 3 | And 3564, and [partial renewals](bugs/3661-teller-renews-all-owners.md), which were then taken out | 61001 | yes | none | 45.0 | 20.4 | 98.5 |
| 4 | ed566e85, which is run 2 with 3564 and small fixes | 61002 | yes | wrong ages | 78.9 | 64.9 | 99.2 |
| 5 | Before | 61002 | yes | none | 88.0 | 74.5 | 95.8 |

| `catching-up`, % of the reads of 30 s from second | 120 | 180 | 240 | 300 | 360 | 420 | 480 | 540 | 600 | 660 | 720 | 780 | 840 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 5 | 21 | 43 | 70 | 84 | 78 | 60 | 39 | 49 | 61 | 73 | 81 | 82 |
| 2 | 1 | 6 | 12 | 26 | 3 | 1 | 23 | 15 | 8 | 30 | 68 | 78 | 68 |
| 3 | 1 | 3 | 9 | 16 | 1 | 0 | 9 | 2 | 7 | 51 | 67 | 78 | 8 |
| 4 | 1 | 35 | 31 | 32 | 85 | 76 | 50 | 44 | 47 | 55 | 80 | 83 | 79 |
| 5 | 44 | 53 | 54 | 73 | 91 | 82 | 56 | 51 | 52 | 67 | 89 | 93 | 92 |

**Runs 2 and 4 differ by 36 points with nearly the same code, and we do not know why.** We had traced and fixed on seed 61001, so its figures flatter. Run 4 was not traced, and its wrong ages may also have cost it air and answers.
Each change's gain alone was measured only on smaller rigs: see [doubt-by-site](doubt-by-site.md), [base-under-load](base-under-load.md), [returning-links](returning-links.md), [region-miss](region-miss.md) and [handheld-at-full-size](handheld-at-full-size.md).

## What stands in the way

Runs 2 and 3 had a patched build, which wrote down the claims behind each refusal.

1. **A wide claim stops its whole site, and outlives its news.** Devices made 10,600 claims in run 2, mostly of all owners, on neighbours at the edge of reach. A few ripen, and the base tells those to every van. Their answers must be proven hop by hop, and whoever is slow to do so renews them ([3661](bugs/3661-teller-renews-all-owners.md)). One stood for 140 s.
2. **Many claims overflow into alarms** that nobody can answer ([3664](bugs/3664-alarms-stop-all-sites.md)). Over half of run 2's refusals had one.
3. **A passing vehicle** was taken for a deaf radio, and stopped the largest site for a minute ([3662](bugs/3662-passing-vehicle-stops-a-site.md)).
4. Where doubt was under 1%, run 3 still missed about 30%, nearly all as `channel-busy`. So the bar needs [the air at a rally](region-miss.md) too.

We had guessed that a slow base and returning links were the collapse. They were real, but with both mended run 1 still collapsed with no fault at all. Rigs of up to 500 devices showed none of the first three, and refused 1 to 2%.
The simulator does show the first, on the largest site alone, in 17 GB. The whole region took 47 GB for its first two minutes there, where its check of memory expects 108, since that counts all names for each device.

Not tried: looking at a teller's trail at once and not after 12 s, which should shorten each hop's proof; a tally of the site's own owners; and more room for claims on a link.

## `harbor` on one machine

`cairn lab run harbor --seed 9301` ran at a91369f5 on one virtual machine of 32 cores, as two parts, with half of the folders in memory. It was valid, 51 ms late, and broke no promise. The simulator then played the same build and seed.

| | Processes | Simulator |
| --- | --- | --- |
| Miss; its limit is 14.0 | 19.6% | 18.1% |
| Of hot items; of large ones | 7.6; 26.2 | 6.1; 23.2 |
| `channel-busy`; `no-holder` | 13.8; 5.4 | 12.1; 5.5 |
| Bodies' share of the air; idle air | 79.4; 12.3 | 79.4; 12.6 |
| A read: typical; 90%; slowest 1% | 1 ms; 10 ms; 4.8 s | |
| A saved write: typical; slowest 1% | 0.34 s; 3.2 s | |
| Budget nine tenths full: half of the devices; 90%; the last | 1,015; 1,303; 1,533 s | |
| A device | 2.3% of a core and 30 MB; it sends for 1.9% of the time | |

So one machine halves the gap, from 2.9 points to 1.5, although the builds differ too. **The rest is not explained.** It is there from the first minute, is all `channel-busy`, and the same air carries as many bodies. So either fewer transfers finish, or worse ones are chosen.
Our guess is that a process answers a frame some ticks later than the simulator does, so that senders overlap more. A simulation with delayed frames would test that.
