# News stays at its site

This builds rules 7 to 10 of [news-by-owner.md](news-by-owner.md), in a simpler form. **M** marks what was measured, in one run each in virtual time. **E** marks arithmetic.

## The problem

Every site flooded every other site's writes. In the scale study's `site` rig that cost 17 points of miss at 90 far writes a second, and at 270 nearly all reads were refused.
A site cannot simply be told less. A device that holds another site's item must still hear of its successor, and a courier can bring an old copy to a site that has never heard of the item.

## What was built

| Part | The plan | Built | Why |
| --- | --- | --- | --- |
| An owner's home | a second signature of the incident | the end of its name, `ada@north` | Every device needs every owner's home, and a notice has only the name. The certificate already covers it |
| What turns it on | naming sites | a base named `NAME@all` | `@` was allowed in names before, so it alone must change nothing |
| What a site is told | a second catalog for each site | a filter on the link's queue, with two bits for each site and item | The queue's age already says how far the link is behind. A catalog would cost the base its memory again for each site |
| Word of the link | lapses 30 s after it was said | lapses a minute after its beat last rose here | An age grows with each hop, and a word that lapses too soon serves old copies |
| A question | one step | hop by hop towards the freshest beat; anybody's answer will do | |
| An asker that is ahead of the base | the base takes its version | the base promises whatever is above it | A question has no name or age to take |
| Claims | bundled every 4 s | renamed one by one | They then shrink and end as any other. Their number still grows with the incident |
| Listings | not designed | a question about a selection, answered by its notices and their sum | |

**The changed rules were not tried in the model.** The model has no queues, hops or names, which is what they are about. They were tried on the product instead, by `cairn lab search --sites`.

A version under 55 s old needs no answer, as in doubt. A want on the link counts as a question, so the van has the answer before the body.
A read that lacks the body asks only once that is in sight. A follow-up goes to every site ([bug 1921](bugs/1921-far-item-lacks-follow-ups.md)).

### Claims across such a link

A van that says "I lack nothing of this claim" means nothing of its share. For anybody who is owed everything that is false.
So the base tells a van its claims under other numbers, and turns the answers back. The van makes its own claims on the base under another name, which the base drops.
The base leaves out the claims that the van has told it, since a site judges those better. A claim that another base has renamed goes on as an alarm, or a ring of two bases would rename it for ever.
A first rule had the base ignore a van's answers to claims that it had not brought. That still let a courier carry such an answer to another site. Turning all claims into alarms would be exact too, but an alarm only lapses, and takes no answer back.

## What it gains

The rig is `rig.py site OUT full480 160 24 RATE`, with a `sites.csv` that makes each of its groups a site and the base `all`. The earlier figures are the study's, at 8756eff2. The new ones are of the first version, 784920a4, before doubt went by claims.

| Far writes a second (M) | Miss at the site, before | Now | `catching-up`, before | Now | Violations |
| --- | --- | --- | --- | --- | --- |
| 0 | 21.7 | 21.2 | 0.04 | 0.05 | 0 |
| 90 | 39.1 | 21.3 | 0.66 | 0.00 | 0 |
| 270 | 95 or more | 21.3 | 91 | 0.08 | 0 |

With claims and the fixes below, a third of that site missed 9.3% at both 0 and 270 in a run of 130 s, and refused nothing as `catching-up`.
**This is the best case, since nobody in the rig reads or holds a far item.** Each edit of one that is held costs a notice, a question and an answer.

| `region --crews 24 --seconds 180 --seed 9001`, from 60 s (M) | Miss | Of far reads | `catching-up` | News, % of the airtime |
| --- | --- | --- | --- | --- |
| With no home sites | 16.3 | 77.3 | 0.03 | 2.6 |
| With them | 16.0 | 78.5 | 0.03 | 3.1 |

At that size there are under 4 writes a second, and the questions take a little more air than the notices that they save.

## What broke

| | How it was found | Now |
| --- | --- | --- |
| With two bases that only a site joins, a site refused its own items for ever. The far base had never heard of them, and so could not answer | the search | it promises what is above the asker's version |
| A deletion was withheld after a start, got a measured age, and was served before that was reported | the search | what was found withheld stays so until it is looked at again |
| A torn copy was withheld, and then offered anew | the search | it is read first, as in doubt |
| A body came before its answer, and the cache had no room for it | the search | the read keeps it |
| A base fetched a body for a van, did not keep it, and so never asked the other base whether it could pass it on | the search, with `--wide` | whoever receives a body asks |
| A retired copy was not asked about, so a deletion would not have erased it where its want does not get to a van | on paper; it is now a story | any copy is |
| A deletion was withheld for good after its item had been written again, since only a read asked about one | the search, on 4 of 500 seeds | deletions are asked about as copies are |
| A listing that was polled while its items changed was never whole, since its sum was compared only at the next poll | on real processes (bug 1922) | it is compared when it comes, and each second |
| The base corrected the old versions with which a van surveys guessed ages, and so told it of far edits | a story | it corrects only the share |
| After a restart, every range of keys differs between a van and its base | on paper | the site's own items are compared in one half of the keys |

Four stories first passed with their rule taken out, since something else had asked the base: the van about its own copy, a spot check, a look at a keep. Or the answer came before the courier's body. Each now fails without its rule.

With these fixes, `lab search --sites` passed 400 new seeds, and 80 with `--wide --shift`. The search also found [bug 1840](bugs/1840-torn-copy-drops-a-far-read.md).

A selection of over 4,096 items first brought none. It now comes in instalments ([bug 2342](bugs/2342-too-many-far-markers-are-silent.md)).

## What is not done

- **Far reads miss as often as before.** Vans push nothing. In the full `region`, a site that knew the other sites' reads could cover a tenth of its far reads with 44 KB, a quarter with 335 KB, and half with 3.9 MB in 5,800 items (E, from the operations of seed 771).
  Every crew would need its own copy, and the edits of all of them would be flooded again. So pushing is worth trying for the first quarter, and cannot halve the miss by itself.
- **Memory is not saved where couriers go**, since catalogs merge whole on the radio. A van with such names lists them to the base after a restart of either: about 15 bytes each, or 40 s of a 512 kbit/s link for 160,000 (E). That is long enough to cause doubt.
- After a base restarts, or a courier arrives, a device asks about at most 64 copies at a time. The rest are withheld meanwhile, and with thousands a deletion may take over a minute to erase one (E).
- Word of another site's feed makes a site ask about its own items. If that feed is gone, as with a courier who arrives within a minute, they are refused for the rest of that minute, unless they are young.
  Obeying only the feed that has been here longest would end that, but it is not exact where that feed's way carries words and no news.
- An earlier release cannot obey the word, so it stops its site. Only the general test of messages that must be understood covers that.

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### Keep news at its site

By default every site hears of every write, which takes its air. With more than about 10 writes a second in all, give the devices **home sites**.
Enrol each as `NAME@SITE`, and the base as `NAME@all`. The site is part of the name, so `ada@north` owns `ada@north/hazards/bridge`.

The base then tells a van only of its site's items, of follow-ups and urgent items, of owners with no site, and of what is held or asked for there. It still learns everything itself. All promises hold as before.

| For another site's items | While a link works | With none |
| --- | --- | --- |
| A read | It needs the base's answer once for each version, which comes with the body or from any neighbour. Without one it says `catching-up` | From a minute after the link's end, it serves what it has. `unknown-item` says that the item may exist elsewhere |
| `ls`, the board, the map | They wait up to 4 s for the selected names. If over 4,096 are selected, none comes, so choose an owner, a prefix or an area | They show what is known here |
| A keep, a watch, TAK | They ask for new names every 10 to 20 s, within the same limit | |

A listing that may lack such items is `behind`, and its `other_sites` is `unreached` or `too-many`.

- **Upgrade every device first.** An earlier release that hears of such a base stops its whole site's reads, since it would serve outdated copies.
- Give a van the site at which it stands. Where the vans of two sites share one air, or a courier comes within a minute of leaving another linked site, each site's own items need the base's answer too. If the other site's van is out of reach, they are refused for the rest of that minute.
- Link two bases to each other. If only a site joins them, every item at the other sites needs an answer from both.
- Catalogs still merge whole on the radio, so a courier brings all its site's names. A van that has such names lists them to the base after a restart of either, at about 15 bytes each.
