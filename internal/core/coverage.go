package core

import (
	"example.com/cairn/internal/core/catalog/sites"
	"example.com/cairn/internal/storage/store"
)

// Reach says how far the catalog covers the other sites.
type Reach = sites.Reach

// The reaches, from the worst to the best.
const (
	ReachUnknown = sites.Unknown
	ReachTooMany = sites.TooMany
	ReachApart   = sites.Apart
	ReachAsking  = sites.Asking
	ReachWhole   = sites.Whole

	// MaxListedAbroad is the most of other sites' items that a listing brings at once.
	MaxListedAbroad = sites.MaxListed
)

// Coverage says how complete an answer from the catalog is. Its zero value knows nothing, so whatever forgets to fill it in says that it is behind.
type Coverage struct {
	Level   bool // the catalog has been compared with others, and is not known to lack news that it is owed
	Sites   Reach
	Retired bool // an order may have retired more, which only a base that has everything lists
}

// Behind reports whether the answer may lack items, or have outdated ones.
func (c Coverage) Behind() bool { return !c.Level || c.Sites != ReachWhole }

// And returns the coverage of an answer that is made of two.
func (c Coverage) And(other Coverage) Coverage {
	return Coverage{c.Level && other.Level, min(c.Sites, other.Sites), c.Retired || other.Retired}
}

func (n *Node) behind() bool { return !n.news.Level() || n.news.Behind() || n.uplinks.Behind() }

// coverage is where every answer learns how complete it is.
func (n *Node) coverage(sc sites.Scope) Coverage {
	return Coverage{Level: !n.behind(), Sites: n.sites.Reach(n.now, sc), Retired: n.mayBeRetired(sc.Selection.Selection)}
}

func scopeOf(s Selection) sites.Scope { return sites.Scope{Selection: sites.Selection{Selection: s}} }

func (q *Query) scope() sites.Scope {
	sc := scopeOf(Selection{Prefix: q.Prefix, Owner: q.Owner, Near: q.Near, WithinM: q.WithinM}.Canonical())
	sc.Contains, sc.InPicture, sc.Unasked = q.Contains, q.PictureOnly, q.HeldOnly || q.InGroupOnly || q.UrgentOnly
	return sc
}

// AskSites asks the base for what only the other sites have of a query, and says how far that is in the catalog by now.
func (n *Node) AskSites(clock Clock, q Query) Reach {
	n.sites.List(n.at(clock), q.scope())
	return n.sites.Reach(n.now, q.scope())
}

// vouchFor lowers the coverage of a scope that no listing stands for, if the base has not promised to tell of an entry's successor.
func (n *Node) vouchFor(c *Coverage, i store.Index) {
	if n.unanswered(i) {
		c.Sites = min(c.Sites, ReachUnknown)
		n.sites.Ask(n.now, i, false)
	}
}
