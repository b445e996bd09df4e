package schema

// The values of OtherSites, which says why a listing may lack items of other sites.
const (
	OtherSitesUnreached = "unreached" // no link leads to the base, or its answer has not come in time
	OtherSitesTooMany   = "too-many"  // more of them are selected than a site is sent at once
)
