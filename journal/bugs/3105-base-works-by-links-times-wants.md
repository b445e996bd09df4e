# 3105. A base's work grew with links times wants, bodies and devices

**Fixed.** **Found** by a model that looked for the causes of the collapse of 5,009 processes, in which the base took 60% of a core.

**Showed** on one machine too. With 39 links and 60 far reads a second that nobody could meet, the base took 9 to 12% of a core, and now takes 4.3%.
A doubt cost a base with 100,000 bodies 6.7% of a core, and now 0.4%.

**Causes and fixes.** [A base under load](../base-under-load.md) has the numbers, the costs and what failed.

| It went over | Now |
| --- | --- |
| every request of every link, for each packet | A request that cannot be sent is set aside until its item changes (`uplink/requests.go`) |
| every link, for each packet that came | Packets gather for up to 20 ms (`node/links.go`) |
| all wants and links, up to 20 times a second | A new read is passed on by itself, and the rest is paced by its size (`uplink/ask.go`) |
| all links, for a want that had failed once | Other sites get 16 places of a class (`uplink/sources.go`) |
| all that it had ever been asked for | That ends with the request (`exchange/table.go`) |
| word of all devices, for each link | One survey serves all links (`presence/afar_changes.go`) |
| all bodies, in each second of a doubt | Only what is read or asked for is judged. A lab is told only of changes (`core/doubt.go`) |
| the catalog, for each link's guessed ages | It does so once for all |
| wants and claims for a radio that it does not have | It skips them |

One link with no free place also halted the whole fill. Each site now has its own pass (`uplink/base.go`).

**Tests.** These count work or fetched bodies, and each fails with its fix taken out: `TestRequestsThatCannotBeMetAreNotTriedForEveryPacket`, `TestOtherSitesAreSearchedForFewOfASitesItems` and `TestASiteThatBringsNothingHoldsUpNoOthersFill`.
`TestWhatIsSoughtForAFarEndIsForgottenWithItsRequest` and `TestATickOfDoubtReportsOnlyTheCopiesWhoseVerdictHasChanged` cover two more rows, and `TestAFarEndIsToldTheSameAsIfAllWordWereGoneOver` holds the survey against the full walk.
The pacing and the last two rows show only in processor time, and have no test.
