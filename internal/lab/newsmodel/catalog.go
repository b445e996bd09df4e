// Package newsmodel is an executable model of news and doubt by owner, from which the product's rules were derived.
// journal/news-by-owner.md gives the reasons for its rules, and journal/claims.md says where the product's differ.
//
// A device merges versions, and keeps claims. A claim says that some catalog has been in the island since a time,
// and in which owners this one may still lack something of it. Claims are small, and cross where news is stuck.
// The model leaves out bytes, airtime and who speaks when. Its tests are the world in which the rules are tried.
package newsmodel

import "example.com/cairn/internal/model/item"

const (
	sites, ownersPerSite, keysPerOwner = 3, 2, 2

	owners = sites * ownersPerSite
	keys   = owners * keysPerOwner
)

type (
	// seconds is a time, or a span. On the air, times would travel as ages.
	seconds int
	// version is 0 for none. Nothing is assumed of the order in which an owner uses numbers.
	version uint32
	key     int
	site    int
)

// keySet is a set of keys. Where it travels it has whole owners only.
type keySet uint16

const allKeys keySet = 1<<keys - 1

func (k key) owner() int { return int(k) / keysPerOwner }

func (k key) home() site { return site(k.owner() / ownersPerSite) }

func (k key) set() keySet { return 1 << k }

func keysOf(owner int) keySet { return (1<<keysPerOwner - 1) << (owner * keysPerOwner) }

func (s keySet) has(k key) bool { return s&k.set() != 0 }

func (s keySet) wholeOwners() keySet {
	for owner := range owners {
		if s&keysOf(owner) != 0 {
			s |= keysOf(owner)
		}
	}
	return s
}

// entry is an item's highest version, with when it entered the island, and when it reached this catalog.
type entry struct {
	version          version
	entered, learned seconds
}

// lateness counts the steps by which it was late when it came.
func (e entry) lateness() int {
	return int((e.learned - e.entered + claimEvery - tellAfter) / claimEvery)
}

type catalog [keys]entry

// head stands for one owner's page of a catalog. Its top only says who should ask first.
type head struct {
	sum uint64
	top version
}

func (c *catalog) head(owner int) (h head) {
	for k := key(owner * keysPerOwner); k.owner() == owner; k++ {
		if v := c[k].version; v > 0 {
			h.sum, h.top = h.sum^item.VersionHash(item.Key(k), item.Version(v)), max(h.top, v)
		}
	}
	return h
}

// state is the digest of a whole catalog.
func (c *catalog) state() (sum uint64) {
	for owner := range owners {
		sum ^= c.head(owner).sum
	}
	return sum
}
