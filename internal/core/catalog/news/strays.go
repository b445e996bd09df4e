package news

import (
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
	"example.com/cairn/internal/storage/store"
)

// Further fields of a state: what its claims spare, the word of strays, what a van makes of that for its base, and at which site its sender is.
const tagSpares, tagStrays, tagForBase, tagSite field.Tag = 42, 43, 44, 45

// Sites knows where the device is, and of which sites the island may hold versions that a base lacks. Package sites explains it.
type Sites interface {
	TellSite() wire.Writer
	HearSite(now time.Duration, word *wire.Reader) (arrives bool, foreignNames int)
	ForeignNames() int
	Foreign() (site item.DeviceID, items []store.Index)
	TellStrays(now time.Duration) (word wire.Writer, tells bool)
	HearStrays(now, sentAt time.Duration, word *wire.Reader, told bool)
	TellBase(now time.Duration, base item.DeviceID) wire.Writer
	HearVan(*wire.Reader) (spared claims.Sites)
}

func (n *News) withSite(fields field.List) field.List {
	if n.Sites == nil {
		return fields
	}
	if word := n.Sites.TellSite(); word != nil {
		return fields.With(tagSite, string(word))
	}
	return fields
}

func (n *News) hearSite(now time.Duration, fields field.List) (foreignNames int) {
	if n.Sites == nil {
		return 0
	}
	value, _ := fields.Value(tagSite)
	word := wire.NewReader([]byte(value))
	arrives, foreignNames := n.Sites.HearSite(now, &word)
	if arrives && !n.Links.Crowded() { // or some beacon is about to go
		n.levelDue = min(n.levelDue, now+n.turn(0, 0.3))
	}
	return foreignNames
}

// withStrays adds the word to a state for a far end, or with none for the radio.
func (n *News) withStrays(now time.Duration, fields field.List, to *FarEnd) field.List {
	if n.Sites == nil {
		return fields
	}
	if to != nil && to.site != "" {
		if word := n.Sites.TellBase(now, to.peer); !to.gives && word != nil {
			return fields.With(tagForBase, string(word))
		}
	} else if word, tells := n.Sites.TellStrays(now); tells {
		return fields.With(tagStrays, string(word))
	}
	return fields
}

func (n *News) hearStrays(now, sentAt time.Duration, fields field.List, from *FarEnd) {
	switch {
	case n.Sites == nil:
	case from == nil || from.site == "":
		value, told := fields.Value(tagStrays)
		word := wire.NewReader([]byte(value))
		n.Sites.HearStrays(now, sentAt, &word, told)
	case from.gives:
		value, _ := fields.Value(tagForBase)
		word := wire.NewReader([]byte(value))
		from.spared = n.Sites.HearVan(&word)
	}
}

// maySilenceHide is when a device's last state is too old to say what strays it holds, or has heard of.
const maySilenceHide = 2 * silentAfter

// standForSilent follows the renewal of claims on a device. Its word of strays would lapse before they do.
func (n *News) standForSilent(now, heardAt time.Duration) {
	if now > heardAt+maySilenceHide {
		n.hearStrays(now, now, "", nil)
	}
}

// spareOtherSites narrows the claims on a van, and those that have come from its island.
func (n *News) spareOtherSites(now time.Duration, van *FarEnd) {
	if !van.gives {
		return
	}
	n.claims.Spare(now, van.spared, func(c *claims.Claim) bool {
		_, told := van.knows[claimKey{c.Subject, c.ID}]
		return told || c.Subject == van.peer
	})
}

// isAbout reports whether a claim's news may be of an owner.
func (n *News) isAbout(c *claims.Claim, owner item.DeviceID) bool {
	if !c.Lacking.Has(owner) || c.Spares.IsEmpty() {
		return c.Lacking.Has(owner)
	}
	site, known := n.homes[owner]
	if !known {
		name := n.Store.OwnerNamed(owner)
		if name == "" {
			return true
		}
		site = claims.SiteID(name)
		n.homes[owner] = site
	}
	return !c.Spares.Has(site)
}
