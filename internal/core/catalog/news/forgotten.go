package news

import (
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// Doubt spares what an owner vouches for, but one whose card was put back from an image vouches without knowing what it has forgotten.
// A device that has such a version hears the owner's word keep differing. If its news is stuck, it names that version as a witness,
// which goes wherever its claims do. Whoever lacks it, and yet agrees with the owner, knows that the owner lacks it too.

// forgotten has the versions that their owners may not know.
type forgotten struct {
	named  lateVersion // by this device, until nextAt
	nextAt time.Duration
	lacked map[item.DeviceID]lateVersion // the oldest witness of each owner
	afar   claims.Owners
}

// forgottenWitness returns one of them while a neighbour is stuck. They take turns, since a new item's key shows nobody its owner.
func (n *News) forgottenWitness(now time.Duration) witness {
	f := &n.forgotten
	if n.Dissents == nil || now >= n.tallies.askedAt+silentAfter {
		return witness{}
	}
	if now >= f.nextAt {
		f.named, f.nextAt = n.drawForgotten(), now+silentAfter
	}
	if f.named.version == 0 {
		return witness{}
	}
	return witness{f.named.key, f.named.version, min(now-f.named.from, maxClaim)}
}

func (n *News) drawForgotten() (drawn lateVersion) {
	dissents := n.Dissents()
	if len(dissents) == 0 {
		return drawn
	}
	d := dissents[n.Rand.IntN(len(dissents))]
	changes := n.changesSince(d.Since)
	if changes == rememberedChanges {
		return drawn
	}
	younger, found := map[store.Index]bool{}, 0
	for back := range changes {
		younger[n.changeBack(back).index] = true
	}
	for i := range store.Index(n.Store.Len()) {
		if e := n.Store.Entry(i); e.OwnerID == d.Owner && n.order.version(i) >= max(d.From, 1) && !younger[i] {
			if found++; n.Rand.IntN(found) == 0 {
				drawn = lateVersion{witness: witness{key: e.Key, version: e.Version}, from: d.Since}
			}
		}
	}
	return drawn
}

// noteLacked takes any witness that a live neighbour has named or quoted.
func (n *News) noteLacked(v lateVersion) {
	i, mine := n.find(v.key)
	if mine == 0 || mine >= v.version {
		return
	}
	if owner := n.Store.Entry(i).OwnerID; !n.lacks(n.forgotten.lacked[owner].witness) {
		n.forgotten.lacked[owner] = v
	}
}

// HadForgotten reports whether an owner that agreed with this catalog at some time must then have lacked a version of its own.
func (n *News) HadForgotten(owner item.DeviceID, at time.Duration) bool {
	v := n.forgotten.lacked[owner]
	if !n.lacks(v.witness) || at <= v.from+behindAfter {
		return false
	}
	i, _ := n.find(v.key)
	_, unconfirmed := n.Store.Body(i, v.version) // on the owner itself
	return !unconfirmed
}

// MayBeForgottenAfar reports whether news of an owner may be stuck at another site.
// The owner's word does not reach there, so nobody would name a version that it has forgotten. Only Tick changes it.
func (n *News) MayBeForgottenAfar(owner item.DeviceID) bool { return n.forgotten.afar.Has(owner) }

func (n *News) weighForgotten(now time.Duration) {
	if n.forgotten.afar = (claims.Owners{}); n.SiteIsLinked(now) {
		n.forgotten.afar = n.doubted
	}
}
