package uplink

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/core/catalog/revoke"
	"example.com/cairn/internal/core/catalog/sites"
	"example.com/cairn/internal/core/peers/presence"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
)

// The dialler says hello, and the other end answers. A hello has the format, further fields, the rate, the sender's run and disk, the token of the connection
// to go on from, how far its comparison had come, and the list of revoked devices. So each end has the other's list before it hears anything else.

const tooSlow = "a round trip takes over 2.5 s, which is too long to tell ages by"

// greeting is what a link's hellos have said.
type greeting struct {
	session     uint32
	disk        presence.Disk
	fields      field.List
	resume, new uint64 // the dialler's tokens: of the backlog that it has, and for a fresh one
	revokedKeys int    // that the far end is known to know of

	heard bool // the far end's hello
	list  sentList
}

// admits closes a link that is not to be trusted, or no longer, and tells any other of a new revocation.
func (u *Uplinks) admits(l *link) bool {
	list := u.Guard.List()
	switch {
	case u.Identity.RevokedBy(list):
		u.refuse(l, "this device has been revoked")
	case list.Revokes(l.Peer.Device, l.Peer.Key):
		u.refuse(l, l.Peer.Device+" has been revoked")
	case l.Peer.Device == u.Identity.Device:
		if l.LAN { // where no device calls itself
			u.Presence.HeardOfTwin(u.now)
		}
		u.refuse(l, "the far end has this device's own name")
	case l.greeting.heard && u.awaitsList(l) && l.greeting.revokedKeys <= list.Keys(): // one that has more may hand that over first
		u.end(l, End{Reason: "a newer list of revoked devices is on its way over another link, and this one must wait for it"})
	case l.backlog != nil && list.Keys() > l.greeting.revokedKeys && l.greeting.list.whole == nil:
		var w wire.Writer
		if u.writeRevocation(l, &w); isLong(list) {
			l.greeting.list.begin(w)
			w = nil
			sumUp(&w, list) // its hello may have named an earlier one
		}
		l.post(kindRevocation, w)
		return true
	default:
		return true
	}
	return false
}

func (u *Uplinks) writeRevocation(l *link, w *wire.Writer) {
	if held := u.Guard.Held(); held.Keys() > l.greeting.revokedKeys {
		w.Raw(held.RadioKey[:])
		w.Raw(held.Bytes)
		l.greeting.revokedKeys = held.Keys()
	}
}

// hearRevocation takes the rest of a message, and reports whether the link stays open.
func (u *Uplinks) hearRevocation(l *link, r *wire.Reader) bool {
	if r.More() && r.Len() < radioKeyBytes {
		u.hearSum(l, r)
	} else if r.More() {
		key := r.Raw(radioKeyBytes)
		revocation, err := u.Identity.ParseRevocation(r.Rest(), key)
		if err == nil {
			if err = u.Guard.Take(u.now, revocation); !errors.Is(err, revoke.ErrRival) {
				err = nil // status tells of a disk that does not take it
			}
		}
		if err != nil {
			u.refuse(l, fmt.Sprintf("the far end's list of revoked devices cannot be taken: %v", err))
			return false
		}
		l.greeting.revokedKeys = max(l.greeting.revokedKeys, revocation.Keys())
	}
	if u.Guard.Forgot() && l.greeting.revokedKeys <= u.Guard.List().Keys() {
		u.refuse(l, "this device has lost its list of revoked devices, and the far end does not have it")
		return false
	}
	return u.admits(l)
}

func (u *Uplinks) sayHello(l *link) {
	g, b := &l.greeting, l.backlog
	if l.Dialled {
		if b = first(u.resting, func(b *backlog) bool { return b.peer == l.Peer && b.dialled && !u.isOffered(b) }); b != nil {
			g.resume = b.token
		}
		g.new = max(u.Rand.Uint64(), 1)
	}
	var w wire.Writer
	w.Byte(wire.Format)
	w.Further(presence.OwnFields().With(tagOffers, "")) // after the format, which a build of any other must be able to read
	w.Uint(1 + uint64(l.bitsPerSecond))
	w.Fixed(uint64(u.Session), 4)
	u.Presence.AppendDisk(&w)
	w.Fixed(g.resume, 8)
	if w.Fixed(g.new, 8); g.resume != 0 {
		w.Uint(b.compare.received)
	}
	if list := u.Guard.List(); isLong(list) {
		sumUp(&w, list)
	} else {
		u.writeRevocation(l, &w)
	}
	l.post(kindHello, w)
	u.tellListHad(l)
}

// isOffered reports whether a hello that has yet to be answered has a backlog's token. Two connections that offered one would end each other.
func (u *Uplinks) isOffered(b *backlog) bool {
	return slices.ContainsFunc(u.open, func(l *link) bool { return l.backlog == nil && l.greeting.resume == b.token })
}

func (u *Uplinks) hearHello(l *link, r *wire.Reader) {
	if format := r.Byte(); format != wire.Format {
		u.refuse(l, fmt.Sprintf("the far end speaks format %d, and this device format %d; upgrade Cairn on the older", format, wire.Format))
		return
	}
	g := &l.greeting
	g.fields = r.Further()
	l.limit(int(max(r.Uint(1+math.MaxInt32), 1) - 1))
	g.session, g.disk = uint32(r.Fixed(4)), presence.ReadDisk(r)
	resume, fresh := r.Fixed(8), r.Fixed(8)
	var arrived uint64
	if resume != 0 {
		arrived = r.Uint(math.MaxUint64)
	}
	if g.heard = true; !r.OK() || !u.hearRevocation(l, r) {
		return
	}
	b := u.takeBacklog(l, resume)
	switch {
	case l.Dialled && b == nil && resume != 0:
		u.end(l, End{Reason: "another connection to the same device has gone on from this one's"})
		return
	case b == nil:
		b, resume = &backlog{peer: l.Peer, session: g.session, dialled: l.Dialled, token: fresh}, 0
		u.resting = slices.DeleteFunc(u.resting, func(old *backlog) bool { return b.replaces(old) && (old.token == g.resume || !u.isOffered(old)) })
	case !b.compare.resume(arrived):
		r.Fail()
		return
	default:
		u.Count("links_resumed", 1)
	}
	if l.backlog = b; !l.Dialled {
		g.resume, g.new = resume, fresh
		u.sayHello(l)
	}
}

// takeBacklog finds the one with a token. Its connection may not be known to have ended.
func (u *Uplinks) takeBacklog(l *link, token uint64) *backlog {
	has := func(b *backlog) bool {
		return b != nil && b.token == token && b.peer == l.Peer && b.dialled == l.Dialled
	}
	if old := first(u.open, func(other *link) bool { return has(other.backlog) }); old != nil && !l.Dialled {
		u.end(old, End{Reason: "the far end has dialled again"})
	}
	b := first(u.resting, has)
	u.resting = without(u.resting, b)
	return b
}

// begin sets a link to work once it can be, and reports whether it works.
func (u *Uplinks) begin(l *link) bool {
	if l.far == nil && l.backlog != nil && l.timed() && !u.Guard.Forgot() && !u.awaitsList(l) {
		l.far, l.standing = u.News.Meet(l.id, l.inReachSince(), l.openedAt), standing{toldAt: wire.LongAgo}
		l.far.Share(sites.Between(u.Identity.Device, l.Peer.Device), item.HomeOf(l.Peer.Device) != "")
		if b := l.backlog; !b.compared && b.compare.rows == nil {
			u.beginComparison(l)
		}
		u.Host.Linked(l.id)
		u.Count("links_opened", 1)
		u.Stir()
	}
	if l.far == nil {
		u.News.Approach(u.now, l.id, l.inReachSince())
	}
	return l.far != nil
}

// inReachSince returns from when the path may have worked.
func (l *link) inReachSince() time.Duration { return l.openedAt - RedialWithin }
