package news

import (
	"maps"
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/model/item"
)

// A base may give a van only its site's share of the news (package sites). "Nothing is lacking" then means less than it does elsewhere,
// and must not answer the claims of a device that is owed everything. So the van knows the base, and the base's claims, by names of their own.

// shareRemembered outlasts the telling of a claim's last renewal.
const shareRemembered = time.Minute

// share is the part of a FarEnd for such a link.
type share struct {
	site  string
	gives bool                      // this device is the base
	knows map[claimKey]claims.Claim // as the van has last told them. Its site judges those better than the base can
	// spared has the sites of which, by the van's last word, its island holds nothing that the base lacks.
	spared claims.Sites
	// owedOfSite has the owners at home at the site whose news the base has said that it owes.
	owedOfSite claims.Bounds
}

type claimKey struct {
	subject item.DeviceID
	id      claims.ID
}

// renaming is what a claim that a base has told stands for.
type renaming struct {
	id claims.ID
	at time.Duration
}

// Share says that the link carries only a site's share, from this device or to it. An empty site says nothing.
func (f *FarEnd) Share(site string, fromHere bool) {
	if site != "" {
		f.share = share{site: site, gives: fromHere, knows: map[claimKey]claims.Claim{}}
	}
}

// OwesOfSite takes such word from a base.
func (f *FarEnd) OwesOfSite(sentAt time.Duration, owners claims.Owners) {
	f.owedOfSite.Add(sentAt, owners)
}

// divide is claims.Gap.Divide. A site's own owners go apart if its base has named fewer of those.
func (f *FarEnd) divide(at time.Duration, owners claims.Owners) (spares claims.Sites, but claims.Owners) {
	if ofSite := f.owedOfSite.At(at); f.site != "" && !f.gives && !ofSite.Covers(owners) {
		return claims.Of(item.IDOf(f.site)), owners.And(ofSite)
	}
	return spares, but
}

// nameFor returns the name by which a site knows a base.
func (s *share) nameFor(base item.DeviceID) item.DeviceID { return base ^ item.IDOf(s.site) }

// subject returns the far end's name in claims.
func (f *FarEnd) subject() item.DeviceID {
	if f.site == "" || f.gives {
		return f.peer
	}
	return f.nameFor(f.peer)
}

// claimsForShare renames the claims that a van is to be told. One that another base has renamed can only be passed on as an alarm.
func (n *News) claimsForShare(now time.Duration, to *FarEnd, list []claims.Claim) (told []claims.Claim) {
	maps.DeleteFunc(to.knows, func(_ claimKey, c claims.Claim) bool { return now > c.Renewed+shareRemembered })
	if n.renamed == nil {
		n.renamed = map[claimKey]renaming{}
	}
	maps.DeleteFunc(n.renamed, func(_ claimKey, r renaming) bool { return now > r.at+shareRemembered })
	for _, c := range list {
		switch theirs, known := to.knows[claimKey{c.Subject, c.ID}]; {
		case c.Subject == claims.Nobody:
			told = append(told, c)
		case known && (theirs.Lacking.IsEmpty() || theirs.Renewed+claims.RenewEvery/2 > c.Renewed && (theirs.Ripe || !c.Ripe)):
		case !c.ID.IsRenamed():
			was := renaming{c.ID, now}
			c.ID = c.ID.Renamed(uint32(to.nameFor(n.self)))
			told, n.renamed[claimKey{c.Subject, c.ID}] = append(told, c), was
		case c.CastsDoubt():
			told = append(told, claims.Alarm(c.Renewed, c.Lacking.Lots(), c.Below).Sparing(c.Spares))
		}
	}
	return told
}

// claimsFromShare gives the base's claims their names back. What a site has ruled out of one, it has either been told by the base, or has truly got.
func (n *News) claimsFromShare(from *FarEnd, list []claims.Claim) (heard []claims.Claim) {
	for _, c := range list {
		key := claimKey{c.Subject, c.ID}
		switch was, renamed := n.renamed[key]; {
		case c.Subject == from.nameFor(n.self): // that the link is behind is no matter for other sites
			continue
		case c.Subject == claims.Nobody && c.Spares.IsEmpty():
			c = c.Sparing(from.spared)
		case renamed:
			c.ID = was.id
		case c.Ended && !c.Lacking.IsEmpty():
			delete(from.knows, key)
		default:
			from.knows[key] = c
		}
		heard = append(heard, c)
	}
	return heard
}
