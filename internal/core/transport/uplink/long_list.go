package uplink

import (
	"cmp"
	"hash/crc32"
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/wire"
)

// A long list of revoked devices would stall a slow link. So a hello only sums it up, and the end that has
// more sends it in parts, as the path takes them and ahead of all that it has to tell.

const (
	radioKeyBytes = 32
	// listAwaitedFor lets a list's sender give up a stalled connection, dial again and say hello. One that stays away holds up nobody for longer.
	listAwaitedFor = stallAfter + RedialWithin + stallAfter
)

func isLong(list identity.List) bool { return len(list.Bytes) >= wire.MaxMessageBytes }

// sumUp writes less than a radio key, by which it is told from a list.
func sumUp(w *wire.Writer, list identity.List) {
	w.Uint(uint64(list.Keys()))
	w.Fixed(uint64(crc32.ChecksumIEEE(list.Bytes)), 4)
}

// sentList is a long list, with its radio key, on its way out over one connection.
type sentList struct {
	whole []byte // nil once it has all gone
	sum   uint32
	sent  int

	hadSum uint32 // of the list of which earlier connections have brought the far end
	had    int    // so many bytes
}

// farList is what is known of one far end's long list. It outlasts a connection, which may be too short for it.
type farList struct {
	peer    identity.Peer
	keys    int    // by its hello
	named   uint32 // the sum in that hello
	weighed bool   // it has come whole. So one that was refused is not waited for again
	heardAt time.Duration

	sum     uint32 // as its parts have it
	arrived []byte
}

func (u *Uplinks) farListOf(l *link) *farList {
	return first(u.farLists, func(f *farList) bool { return f.peer == l.Peer })
}

// touchFarList notes a sign of the far end's list.
func (u *Uplinks) touchFarList(l *link) *farList {
	f := cmp.Or(u.farListOf(l), &farList{peer: l.Peer})
	others := without(u.farLists, f)
	u.farLists, f.heardAt = append(others[max(len(others)+1-MaxLinks, 0):], f), u.now
	return f
}

// awaitsList reports whether a link must not begin to work, since a list that is on its way may revoke its far end.
// One that has as long a list is not on it, or it would have shut itself out.
func (u *Uplinks) awaitsList(l *link) bool {
	held := u.Guard.List()
	return l.far == nil && slices.ContainsFunc(u.farLists, func(f *farList) bool {
		return !f.weighed && u.now < f.heardAt+listAwaitedFor && f.peer != l.Peer &&
			f.keys > max(held.Keys(), l.greeting.revokedKeys) && !held.Revokes(f.peer.Device, f.peer.Key)
	})
}

// hearSum leaves a rival of the same length to be sent, so that it is refused.
func (u *Uplinks) hearSum(l *link, r *wire.Reader) {
	keys, sum, list := int(r.Uint(math.MaxInt32)), uint32(r.Fixed(4)), u.Guard.List()
	if keys != list.Keys() || sum == crc32.ChecksumIEEE(list.Bytes) {
		l.greeting.revokedKeys = max(l.greeting.revokedKeys, keys)
	}
	if keys > list.Keys() && r.OK() {
		f := u.touchFarList(l)
		f.keys, f.named, f.weighed = keys, sum, f.weighed && f.named == sum
	}
}

// tellListHad follows a hello, so that the far end goes on where the last connection stopped.
func (u *Uplinks) tellListHad(l *link) {
	if f := u.farListOf(l); f != nil && len(f.arrived) > 0 {
		var w wire.Writer
		w.Fixed(uint64(f.sum), 4)
		w.Uint(uint64(len(f.arrived)))
		l.post(kindListHad, w)
	}
}

func (s *sentList) hearHad(r *wire.Reader) {
	s.hadSum, s.had = uint32(r.Fixed(4)), int(r.Uint(MaxPacketBytes))
}

func (s *sentList) begin(whole []byte) {
	s.whole, s.sum, s.sent = whole, crc32.ChecksumIEEE(whole), 0
}

// tellList adds the next part, if there is one, and reports whether more are to come.
func (l *link) tellList(d *draft) bool {
	s := &l.greeting.list
	if s.whole != nil && len(l.errands) == 0 && !l.full() && d.room() > 0 {
		if s.hadSum == s.sum { // the last byte always goes, since it has the far end weigh the list
			s.sent = max(s.sent, min(s.had, len(s.whole)-1))
		}
		end := min(len(s.whole), s.sent+d.room())
		var w wire.Writer
		w.Fixed(uint64(s.sum), 4)
		w.Uint(uint64(len(s.whole)))
		w.Uint(uint64(s.sent))
		w.Raw(s.whole[s.sent:end])
		d.add(kindListPart, w)
		if s.sent = end; end == len(s.whole) {
			s.whole = nil
		}
	}
	return s.whole != nil
}

func (u *Uplinks) hearListPart(l *link, r *wire.Reader) {
	sum, total, offset := uint32(r.Fixed(4)), int(r.Uint(MaxPacketBytes)), int(r.Uint(MaxPacketBytes))
	part := r.Rest()
	end := offset + len(part)
	if !r.OK() || end > total {
		r.Fail()
		return
	}
	f := u.touchFarList(l)
	if f.sum != sum && offset == 0 {
		f.sum, f.arrived = sum, nil
	}
	if f.sum != sum || offset > len(f.arrived) {
		u.end(l, End{Reason: "the far end's list of revoked devices has changed on its way"})
		return
	}
	if end > len(f.arrived) {
		f.arrived = append(f.arrived, part[len(f.arrived)-offset:]...)
	}
	if end == total {
		whole := wire.NewReader(f.arrived)
		f.weighed = true
		u.hearRevocation(l, &whole)
	}
}
