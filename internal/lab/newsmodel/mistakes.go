package newsmodel

// mistake breaks one rule on purpose. The tests show what each costs, and so that they can see it.
type mistake string

// These serve outdated copies.
const (
	tellsOnlyOwnClaims            mistake = "tells only the claims that it has seen itself"
	takesTellersNewsForOwn        mistake = "lacks only what the teller of a claim lacks"
	trustsLowerNumbers            mistake = "takes a page with a lower top for included"
	takesNameForRun               mistake = "takes a twin or an old disk for the same catalog"
	takesNoHeadsForLevel          mistake = "sees no gap until heads have crossed"
	takesCheckForPage             mistake = "clears an owner by the check of one item"
	resetsClockAtEachHop          mistake = "lets news creep"
	dropsClaimsSoon               mistake = "drops a claim before the next is old"
	trustsDiskAtStart             mistake = "serves from its disk after a start"
	servesFarCopiesUnasked        mistake = "serves another site's item without asking"
	keepsAnswersOfEarlierVersions mistake = "does not ask again for the next version"
	keepsAnswersOfEarlierRuns     mistake = "does not ask again when its base has restarted"
	forgetsPromises               mistake = "is a base that tells of no successor"
	keepsClaimsAtBase             mistake = "is a base that passes no claim on"
	passesClaimsOnAsTheyAre       mistake = "is a base that passes claims on under their own names"
	passesNoWordOn                mistake = "is a base that ignores another beyond a site"
)

// These refuse or flood needlessly.
const (
	doubtsAllOwners        mistake = "doubts all owners or none"
	ignoresPoorerPages     mistake = "clears an owner only by an equal sum"
	renewsHearsay          mistake = "renews a claim that it has only heard of"
	tellsASiteItsOwnClaims mistake = "is a base that puts a site in doubt of its own news"
	tellsEverySiteAll      mistake = "is a base that tells every site all news"
)
