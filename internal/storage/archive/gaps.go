package archive

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/model/item"
)

const (
	// newsIsOld is far beyond the time in which news crosses an island.
	newsIsOld = 2 * time.Minute
	// namedItems is how many of an owner's missing items a gap names.
	namedItems = 3
)

// Gaps is what an export lacks, or may, as its device knew then. No signature covers it.
type Gaps struct {
	Device    string          `json:"device"`
	Prefix    string          `json:"prefix"` // that it was limited to
	Owner     string          `json:"owner"`  // likewise
	Owners    []Gap           `json:"may_lack"`
	HeardOf   []item.DeviceID `json:"heard_of"`              // every other device that this one knew of
	Behind    bool            `json:"behind"`                // its catalog lacked news, or had not been compared with another
	Queued    int             `json:"queued"`                // writes in its outbox
	Displaced int             `json:"displaced"`             // versions, which no export has
	Unread    int             `json:"unread"`                // of the items that it lacks, those that were held, but damaged or edited meanwhile
	Carried   int             `json:"carried,omitempty"`     // versions that it leaves out, since earlier exports have them
	Damage    []string        `json:"damage,omitempty"`      // of a stopped device's folder
	Retired   bool            `json:"retired,omitempty"`     // it may lack what the office has retired
	Abroad    bool            `json:"other_sites,omitempty"` // it may lack other sites' items, whose news stays there
	LinksDown []string        `json:"links_down,omitempty"`  // far ends, beyond which anything may have been written since
	// Unconfirmed counts its own items with a later write that it has signed, and that another device may have saved.
	Unconfirmed int `json:"unconfirmed,omitempty"`
	// Disputes has the items with a displaced version, whoever holds that. An import tells its readers of them too.
	Disputes []Dispute `json:"disputes,omitempty"`
	// Discards has those whose version still names one that it was in conflict with, of which readers are no longer told.
	Discards []Dispute `json:"discards,omitempty"`
}

// Dispute is an item whose owner has written over a version unseen.
type Dispute struct {
	Owner     string       `json:"owner"`
	Name      string       `json:"name"`
	Displaced item.Version `json:"displaced"`
	Conflict  bool         `json:"conflict"` // that may be the later
}

// Gap is what an export may lack of one owner's items.
type Gap struct {
	Owner          string   `json:"owner"`
	NotHeld        int      `json:"not_held"`        // items that are in the catalog, but not in the file
	Names          []string `json:"names,omitempty"` // of the first few
	CheckedMs      int64    `json:"checked_ms"`      // whatever the owner has written in this time may be in neither
	CheckedAtLeast bool     `json:"checked_at_least"`
	Silent         bool     `json:"silent"` // there has been no news of it for a while, or none since the device started
}

// AccountsFor reports whether the export's device knew of another, or was not asked for its items.
func (g Gaps) AccountsFor(device string) bool {
	return device == g.Device || g.leavesOut(device) || slices.Contains(g.HeardOf, item.IDOf(device))
}

func (g Gaps) leavesOut(owner string) bool {
	return g.Owner != "" && item.Look(g.Owner) != item.Look(owner)
}

// survey gathers an export's gaps.
type survey struct {
	Gaps
	byOwner map[string]Gap
}

// surveyGaps finds out how old the news of each device is. One that has no item yet, or none with the prefix, may have written one since.
func surveyGaps(d Device, order Order) *survey {
	selected := d.List(core.Query{Prefix: order.Prefix, Owner: order.Owner, Limit: 1})
	s := &survey{byOwner: map[string]Gap{}, Gaps: Gaps{
		Device: d.Identity().Device, Prefix: order.Prefix, Owner: order.Owner, HeardOf: []item.DeviceID{},
		Behind: !selected.Level && !order.Stopped, Queued: order.Queued, Displaced: order.Displaced, Damage: order.Damage, LinksDown: order.LinksDown,
		Unread: d.Unnamed(), Retired: selected.Retired, Abroad: selected.Sites != core.ReachWhole,
	}}
	if !s.leavesOut(s.Device) {
		s.Unconfirmed = d.UnconfirmedItems(order.Prefix)
	}
	for l := range Catalog(d, core.Query{Owner: order.Owner, WithDeleted: true, AnyDisk: true}) {
		if gap, seen := s.byOwner[l.Owner]; l.Owner != s.Device && (!seen || l.Checked.Milliseconds() < gap.CheckedMs) {
			s.byOwner[l.Owner] = Gap{CheckedMs: l.Checked.Milliseconds(), CheckedAtLeast: l.CheckedAtLeast}
		}
	}
	for _, other := range d.OtherDevices() {
		s.HeardOf = append(s.HeardOf, other.ID)
		gap, owns := s.byOwner[other.Name]
		if !owns && order.Owner != "" && item.Look(order.Owner) != item.Look(other.Name) {
			continue
		}
		if !owns {
			gap = Gap{CheckedMs: other.Ago.Milliseconds(), CheckedAtLeast: other.AgoAtLeast}
		}
		gap.Silent = gap.CheckedMs > newsIsOld.Milliseconds() || gap.CheckedAtLeast || !other.Heard && !order.Stopped
		s.byOwner[other.Name] = gap
	}
	return s
}

// noteDispute takes an item's version, or nil.
func (s *survey) noteDispute(d Device, l core.Listed, sealed *item.Sealed) {
	var beside item.Version
	if sealed != nil {
		beside = sealed.Beside().Version
	}
	if beside != 0 {
		l = d.Entry(l.Owner, l.Name) // the device may only just have heeded that
	}
	if l.Displaced != 0 {
		s.Disputes = append(s.Disputes, Dispute{l.Owner, l.Name, l.Displaced, l.Conflict})
	} else if beside != 0 {
		s.Discards = append(s.Discards, Dispute{Owner: l.Owner, Name: l.Name, Displaced: beside})
	}
}

// lack notes an item whose version is not in the file.
func (s *survey) lack(l core.Listed, wasHeld bool) {
	gap := s.byOwner[l.Owner]
	if gap.NotHeld++; wasHeld {
		s.Unread++
		gap.Names = slices.Insert(gap.Names, 0, l.Name)
	} else {
		gap.Names = append(gap.Names, l.Name)
	}
	gap.Names = gap.Names[:min(len(gap.Names), namedItems)]
	s.byOwner[l.Owner] = gap
}

// sorted leaves out the owners of whom nothing is missing, and puts the worst first.
func (s *survey) sorted() Gaps {
	s.Owners = []Gap{}
	for owner, gap := range s.byOwner {
		if gap.Owner = owner; gap.NotHeld > 0 || gap.Silent {
			s.Owners = append(s.Owners, gap)
		}
	}
	slices.SortFunc(s.Owners, func(a, b Gap) int {
		return cmp.Or(cmp.Compare(b.NotHeld, a.NotHeld), cmp.Compare(b.CheckedMs, a.CheckedMs), strings.Compare(a.Owner, b.Owner))
	})
	return s.Gaps
}
