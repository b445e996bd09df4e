# The journal

Each file records one decision: the problem, the options with their numbers, and what failed. It describes the build of its day, and [docs/](../docs) the present one.
[bugs/](bugs) has a file for each bug, by its number. A `.patch` is an option that was built and not chosen.

| Subject | Entries |
| --- | --- |
| Where it began | [job-and-number](job-and-number.md), [baseline](baseline.md), [rivals](rivals.md) |
| What to hold | [groups](groups.md), [demand](demand.md), [hearsay](hearsay.md), [allocation](allocation.md), [library](library.md), [stocking-at-camp](stocking-at-camp.md), [a-stocked-shift](a-stocked-shift.md), [camp-and-sites-price](camp-and-sites-price.md), [price-against-the-release](price-against-the-release.md), [a-whole-shift](a-whole-shift.md), [weights](weights.md), [plans](plans.md), [crew](crew.md), [archives](archives.md) |
| Moving copies | [exchange](exchange.md), [finding-holders](finding-holders.md), [a-rallys-transfers](a-rallys-transfers.md), [a-rallys-census](a-rallys-census.md), [whole-inventories](whole-inventories.md), [routes](routes.md), [slowest-requests](slowest-requests.md), [speed-limits](speed-limits.md), [stopped-reads](stopped-reads.md) |
| Sharing the channel | [air](air.md), [scheduler](scheduler.md), [needs](needs.md), [sharing-by-worth](sharing-by-worth.md), [talk](talk.md), [jams](jams.md), [real-radio](real-radio.md) |
| The catalog, and knowing that it is behind | [news](news.md), [news-share](news-share.md), [doubt](doubt.md), [claims](claims.md), [doubt-by-site](doubt-by-site.md), [backlog-stream](backlog-stream.md), [starting-by-lookups](starting-by-lookups.md), [covered-neighbours](covered-neighbours.md), [silence](silence.md), [greeting](greeting.md), [vouching](vouching.md), [news-by-owner](news-by-owner.md) |
| Writes and their order | [custody](custody.md), [writing-and-holding](writing-and-holding.md), [history](history.md), [order](order.md), [forgotten-writes](forgotten-writes.md), [outbox](outbox.md), [small-writes](small-writes.md), [firm-links](firm-links.md), [write-refusals](write-refusals.md), [named-bases](named-bases.md) |
| Ages | [ages](ages.md), [lower-bounds](lower-bounds.md) |
| Backups and repairs | [holding](holding.md), [repairs](repairs.md), [repairs-on-the-air](repairs-on-the-air.md), [failing-together](failing-together.md), [many-backups](many-backups.md), [four-holders](four-holders.md), [room-for-repairs](room-for-repairs.md), [many-writes](many-writes.md) |
| The disk | [store](store.md), [disk-work](disk-work.md), [damaged-cards](damaged-cards.md), [bundles](bundles.md), [packed-bodies](packed-bodies.md), [text-form](text-form.md), [large-bodies](large-bodies.md) |
| Growth and several sites | [growth](growth.md), [large-catalogs](large-catalogs.md), [flat-catalog](flat-catalog.md), [links](links.md), [base-under-load](base-under-load.md), [returning-links](returning-links.md), [region](region.md), [region-limit](region-limit.md), [region-miss](region-miss.md), [news-at-its-site](news-at-its-site.md), [whole-picture](whole-picture.md), [far-reads](far-reads.md), [retirement](retirement.md), [two-weeks-checked](two-weeks-checked.md), [outside-check-of-sites](outside-check-of-sites.md), [camp-lan](camp-lan.md), [outside-check-of-camp-and-texts](outside-check-of-camp-and-texts.md), [cpu](cpu.md), [handheld-at-full-size](handheld-at-full-size.md) |
| The API, commands and page | [api-answers](api-answers.md), [held-false](held-false.md), [kept-manual](kept-manual.md), [newcomer](newcomer.md), [page](page.md), [follow-ups](follow-ups.md), [places-from-files](places-from-files.md), [extents](extents.md), [common-picture](common-picture.md), [tak](tak.md), [board-named-status](board-named-status.md), [tak-named-words](tak-named-words.md), [manual](manual.md), [runbook-trial](runbook-trial.md) |
| Running devices | [driver](driver.md), [staying-up](staying-up.md), [fleet](fleet.md), [revocation](revocation.md), [restore](restore.md), [restored-names](restored-names.md), [open-frames](open-frames.md), [beneath-a-mesh](beneath-a-mesh.md), [mesh](mesh.md), [mesh-model](mesh-model.md), [floods-on-a-mesh](floods-on-a-mesh.md), [other-computers](other-computers.md) |
| The lab | [simulator](simulator.md), [process-lab](process-lab.md), [scenarios](scenarios.md), [lab-figures](lab-figures.md), [paired-gains](paired-gains.md), [one-command-for-figures](one-command-for-figures.md), [earlier-figures](earlier-figures.md) |
| Checking the promises | [checker](checker.md), [promises-and-limits](promises-and-limits.md), [order-model](order-model.md), [order-remnants](order-remnants.md), [search-of-holders](search-of-holders.md), [search-of-order](search-of-order.md), [wider-checks](wider-checks.md), [outside-check](outside-check.md), [outside-excuses](outside-excuses.md), [outside-floors](outside-floors.md), [last-outside-check](last-outside-check.md), [fault-scripts](fault-scripts.md), [upgrades](upgrades.md), [outside-check-of-named-writes](outside-check-of-named-writes.md), [outside-check-of-holders](outside-check-of-holders.md), [outside-check-of-mesh](outside-check-of-mesh.md), [outside-check-of-retire](outside-check-of-retire.md), [outside-check-of-fleet-and-starts](outside-check-of-fleet-and-starts.md), [outside-check-of-returns-and-bases](outside-check-of-returns-and-bases.md), [outside-check-of-upgrades-and-camp](outside-check-of-upgrades-and-camp.md), [search-of-starts](search-of-starts.md), [undated-hides-order](undated-hides-order.md), [growth-round-outside-check](growth-round-outside-check.md) |
| The round of bug fixes | [bug-round-price](bug-round-price.md), [bug-round-checks](bug-round-checks.md), [price-of-the-first-fixes](price-of-the-first-fixes.md), [checks-of-the-first-fixes](checks-of-the-first-fixes.md) |
| The target size | [time-at-full-size](time-at-full-size.md), [lab-at-full-size](lab-at-full-size.md), [price-of-the-speed-work](price-of-the-speed-work.md) |
| The tests themselves | [changed-tests](changed-tests.md), [audit-of-changed-tests](audit-of-changed-tests.md), [eased-stories](eased-stories.md), [strict-stories](strict-stories.md), [quicker-ci](quicker-ci.md) |
