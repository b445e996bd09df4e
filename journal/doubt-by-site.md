# Doubt by site

The aim was that a site's own items never wait for another site's trouble, and that *Converged* stays exact. Figures are of one run each in virtual time, unless they say otherwise.

## The problem

A [claim](claims.md) names up to 48 owners, and else their lots. Lots ignore sites, so any wide claim stopped every site's reads of its own items.
A site cannot simply be spared. A courier, or an owner who is visiting, may have the only successor of one of its items at the site where news is stuck.

## The rigs

Both are `region` with five home sites, catalogs by site, 450 s, failing links, resting crews, a power cut at the third site, and couriers who arrive at 300 s. Extra names belong to owners that never run.
A patched build printed the cause of each `catching-up` refusal: the claim, its subject and its width.

| Rig | Drawn from | Thinned to | Names |
| --- | --- | --- | --- |
| Couriers | `--crews 48 --write-rate 40 --items 24000 --budget 3MB --seed 5102` | 6 devices a crew, 289 in all | 224,000 |
| Crews | `--crews 40 --write-rate 30 --items 24000 --budget 4MB --seed 5104` | 12 a crew, 481 in all | 144,000 |

## Which sites a claim can be about

| Option | Verdict |
| --- | --- |
| Lots that follow sites | Not built. The last release fixes the lot of an owner, and far reads put some of every site's names into every catalog |
| The sites of which a catalog, or a link's backlog, has any entry | Not built. It passes the two scripts, and is all sites wherever anybody reads far items |
| A bit in each notice that the base has that version | Not built. News comes in many ways, and the bit must outlast restarts of the device, but not of the base |
| The owner's word | It covers only its present run's writes |
| **The sites of which the island *holds* a version that the base has not answered for** | Built |

The promise is about versions that some device holds, and a holder already asks the base about each copy of another site's. We call a held version without such an answer a *stray*. All of a site's own are strays.

| Part | Rule | Why |
| --- | --- | --- |
| Word | Each state lists the sites of strays, with the age of the last renewal. Only holders renew. It stands for 24 s | The news runs ahead of its holder, so the word must go wherever a gap shows |
| Runs | It also names the runs of the bases whose answers count. Any other run means all sites | A base may come back on an old disk |
| No word | A state without it means all sites, and so does a claim on a subject that has been silent for 16 s | An earlier release, and a drowned holder |
| Early word | A device that has long had a feed passes word on only once it has been renewed for 12 s | Nearly all strays are answered for within seconds of meeting a feed |
| Answers above the base's catalog | The base adds those sites itself | Such an answer looks like any other |
| The base | It has a van's claims, and its own on that van, spare all sites but those of the van's word. Not while it obeys another base's feed | Inside the site, the base's own news of other sites matters too |
| Late word | If word against a site comes within 32 s of what a claim is about, an alarm casts that doubt on that site alone | What a claim spares only grows, so that losing the field is safe |
| A link that is behind | The base names apart the van's own site's owners ([bug 3561](bugs/3561-others-news-on-a-link-stops-a-site.md)) | |

### What failed

| Tried | Result |
| --- | --- |
| A holder waits 8 s, and then all pass its word on | A van's word named another site a third of the time. Crews that had lost their van kept a few strays, and each meeting spread that |
| A want counts as a question even if it is ahead of the base | It would have made a site's own fresh item one that the base lacks, which is all sites if its name is new. Found by reading |
| Spare only once a claim is ripe | Another site followed a teller, and ripened it unspared |
| Any later word widens any claim, by an alarm for all its sites | The claim's own site cannot answer an alarm. One cost 11% of all reads for 30 s |
| No word where over ten topics stand | That means all sites, and kept itself going after the restarts |

## Couriers

With catalogs by site, the couriers' arrival was a collapse of its own, which sparing cannot help: [bug 3560](bugs/3560-courier-floods-a-site-with-names.md).
A second tally for a site's own owners would have ended most of the doubt, and none of the traffic. So a traveller *stows* the names instead.

## Far names

The first run of 5,009 processes with all of the above still collapsed, from 180 s and with no fault. Each site doubted by itself: [bug 3563](bugs/3563-far-names-never-get-level.md). Neither rig showed that, since they have a tenth of the far reads at a site.

## What each change gains

| | Before | After |
| --- | --- | --- |
| Sparing, `many_owners_stop_all_sites` on real processes: the south's refusals with the west 87 s behind | 50 to 85% at 68afbae6 | 0 |
| Sparing, on the crews' rig, switched off and on in one build: own reads refused for other sites' claims or for alarms alone, % | 0.69 | 0.08 |
| The same: all `catching-up`; miss, % | 1.62; 18.3 | 1.10; 16.3 |
| Stowing, on the couriers' rig: `catching-up`, %; in its last 30 s | 13.7; 58 | 0.96; 0.63 |
| The same: miss, %; news, % of the airtime; notices on links; claims made | 31.4; 26.2; 297,000; 8,455 | 21.1; 10.8; 54,000; 217 |
| Questions by the nearest way, on that rig without its extra names: `catching-up` from 30 to 100 s, % | 0.90 | 0.66 |
| Filters of far names: 1,500 among 110,000 over three hops that lose a quarter, on idle air, two seeds | 29, 29 s | 20, 22 s |

The row of stowing includes the rule of early word, which came between its two runs. A run has only a few ripe claims, so the rows of sparing are rough. Before the couriers arrived, that took own refusals by other sites' claims from about 200 to 28.

## What it costs

A state at a home site has about 20 bytes more, and a claim that spares a site about 8 for each distinct set. Devices also ask about their copies of the picture, and about deletions after a start.
Claims took 0.8 to 1.9 MB in all states and standings of the crews' rig, or 0.1 to 0.2% of its airtime, not counting the states that they bring forward. In the couriers' collapse they took 9.2 MB. At 5,009 devices they took 7.1 MB in the first two minutes, or 12 bytes a second for each device.
Other sites' claims are still flooded, since each site holds some far copies that they can be about.

## What is left

- **Far reads of unknown names** are 0.4 of the 1.1 points on the crews' rig. Two thirds of those come in the minute after a crew has lost its van, when nobody can be asked. They would miss under any name, so their reason was left as it is.
- **A wide claim still stops its own site**, in all its linked islands, which is 0.6 points. Doubt spreads by one telling for each hop, but its answer only as each hop includes the last one's state. The largest named 28 to 32 lots, and why those did not narrow was not traced ([773](bugs/773-one-straggler-stops-all-sites.md)).
  Differences in far names still put own items in doubt too. A tally of the site's own owners is the next step, and `Gap.Divide` would carry it.
- **At full size that is still over the bar.** The largest site alone, with 1,744 devices and all of this but [3564](bugs/3564-stale-gap-stops-a-site-at-once.md), refused 1 to 5% of its reads from 120 to 185 s. Four fifths of that were claims that had come through the base from another of its islands.
  One made three quarters. It was down to 4 lots at its source within 5 s, but stood with 30 to 32 on up to 14 crews for 35 s. Crews were leaving their vans just then, and a claim lasts 24 s without its answer, or longer where it follows a teller. That cause is inferred from the times.
- A stray that stays unanswered, as on the fringe of an island, names its whole site and not its owner.
- Islands with a device that has no home and no feed, with a link to any other than a base, or beside a base's radio, spare no site.
- A crew that meets another site's crews where no link is in reach still merges whole ([3562](bugs/3562-party-floods-an-unlinked-site.md)).
