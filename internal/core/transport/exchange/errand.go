package exchange

import (
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	// errandLife is how long a pull stands unless it is repeated.
	errandLife = 8 * time.Second
	maxErrands = 256
	// Where half of all frames are lost, a write's spare pieces cover a shortfall of about two standard deviations.
	writeSlack = 3
	// Links are measured among collisions, and lose less once room has been made for repairs. With spare pieces for
	// a link of repairLink, most who overhear one still get all of it, and so can become its third holder for no air.
	repairLink = 0.96
	// Where even the best links are below lossyPar, half of all rounds are lost on their way.
	lossyPar = 0.7
	// writeMemory is the time over which an owner's writes count against its next.
	writeMemory = 5 * time.Second
)

// errand is the sending of a version to one device: that which is to become its second holder, or the next on a route.
type errand struct {
	transfer.Ref
	of      Whole  // if it is of a chunk
	relayed *entry // if it is on a route
	to      item.DeviceID
	base    transfer.Base
	grade   air.Grade
	begun   bool // as a write
	missing int  // as the device has said, or 0 for all
	pushed  bool // it began unasked
	sentAt  time.Duration
	since   time.Duration
	until   time.Duration
	pieces  int              // to send, until there is a stream
	stream  *transfer.Stream // nil until it is begun
}

func (e *errand) left() int {
	if e.stream != nil {
		return e.stream.Left
	}
	return e.pieces
}

type errands struct {
	list           []*errand
	written, noted float64 // pieces of all writes and of notes, fading over writeMemory
	at             time.Duration
}

func (es *errands) superseded(ref transfer.Ref) {
	es.list = slices.DeleteFunc(es.list, func(e *errand) bool { return e.Key == ref.Key && e.Version < ref.Version })
}

// of returns the latest errand for an item, or nil.
func (es *errands) of(now time.Duration, key item.Key) (latest *errand) {
	for _, e := range es.list {
		if e.isFor(key) && now <= e.until && (latest == nil || e.until > latest.until) {
			latest = e
		}
	}
	return latest
}

func isNote(bytes int) bool { return air.WriteGrade(transfer.Pieces(bytes)) >= air.Note }

// lately returns the pieces that count against a write of this size. Only notes count against a note, or it would wait as a photo does.
func (es *errands) lately(now time.Duration, bytes int) int {
	if es.fade(now); isNote(bytes) {
		return int(es.noted)
	}
	return int(es.written)
}

// wrote counts one piece of a write of this size.
func (es *errands) wrote(now time.Duration, bytes int) {
	es.fade(now)
	if es.written++; isNote(bytes) {
		es.noted++
	}
}

func (es *errands) fade(now time.Duration) {
	if now != es.at {
		left := math.Exp(-float64(now-es.at) / float64(writeMemory))
		es.written, es.noted, es.at = es.written*left, es.noted*left, now
	}
}

// HearPulls takes a neighbour's requests for the versions that it is to keep.
func (x *Exchange) HearPulls(now time.Duration, from item.DeviceID, r *wire.Reader) {
	es := &x.errands
	for r.More() {
		asked, e := readPull(r)
		bytes := x.Transfers.DeltaBytes(e.Ref, e.base)
		if !r.OK() || asked != x.Self {
			continue
		} else if bytes == 0 && !x.Transfers.Has(e.Ref) {
			x.disown(from, e.Ref)
			continue
		}
		if bytes == 0 {
			if e.base != 0 {
				e.missing = 0 // those were pieces of deltas
			}
			e.base, bytes = 0, x.Transfers.Size(e.Ref)
		}
		e.to, e.grade, e.since, e.until, e.pieces = from, air.Repair, now, now+errandLife, transfer.Pieces(bytes)
		if len(es.list) == maxErrands { // those that are done linger only to date a repeat
			es.list = slices.DeleteFunc(es.list, func(old *errand) bool { return old.left() <= 0 && old.Ref != e.Ref })
		}
		at := slices.IndexFunc(es.list, func(old *errand) bool { return old.Ref == e.Ref && old.to == from && old.relayed == nil })
		switch {
		case at >= 0 && es.list[at].crosses(now, &e):
			continue
		case at >= 0 && es.list[at].base == e.base && es.list[at].left() > 0:
			es.list[at].until = e.until
			continue
		case at >= 0:
			e.since, e.begun = es.list[at].since, es.list[at].begun
			es.list[at] = &e
		case len(es.list) < maxErrands:
			es.list = append(es.list, &e)
		}
		if e.missing > 0 {
			e.pieces = min(e.pieces, e.missing)
		}
	}
}

// Pulled reports whether a device that is to keep an item has asked for it here.
func (x *Exchange) Pulled(now time.Duration, key item.Key) bool {
	return slices.ContainsFunc(x.errands.list, func(e *errand) bool { return e.isFor(key) && now <= e.until && e.left() > 0 })
}

// fairEnd is when an errand would end on a share of the channel. By it short ones go first, and none waits for ever.
func (x *Exchange) fairEnd(e *errand) time.Duration {
	return e.since + time.Duration(e.left())*x.Air.FrameTime()*writeShares
}

// goesBefore orders this device's own errands. Its writes share a grade's meaning, and take their turns by fairEnd.
func (x *Exchange) goesBefore(now time.Duration, e, other *errand) bool {
	if e.grade == other.grade && e.of.Key != 0 && other.of.Key != 0 && e.of.Key != other.of.Key {
		return e.of.Lacking < other.of.Lacking // one large version after another, since a contact may end before all have
	}
	if e.grade == other.grade || min(e.grade, other.grade) >= air.Write {
		return x.fairEnd(e) < x.fairEnd(other)
	}
	return x.Air.Rank(now, e.grade) > x.Air.Rank(now, other.grade)
}

// nextErrand returns the errand that goes first, its grade, and the best grade among the others.
// It is asked before every piece, so doubt ends an errand here, however often its pull is repeated.
func (x *Exchange) nextErrand(now time.Duration) (first *errand, grade, after air.Grade) {
	es := &x.errands
	es.list = slices.DeleteFunc(es.list, func(e *errand) bool { return now > e.until || x.Host.WithholdsBackup(e.Ref, e.of.Key) })
	for _, e := range es.list {
		if e.left() <= 0 || e.relayed != nil && !x.relayReady(now, e) {
			continue
		}
		g := e.grade
		if first == nil || x.goesBefore(now, e, first) {
			first, grade, after = e, g, max(after, grade)
		} else {
			after = max(after, g)
		}
	}
	return first, grade, after
}

func (x *Exchange) sendErrand(now time.Duration, e *errand, grade, next air.Grade) {
	if e.relayed != nil {
		x.sendRelayed(now, e, grade, next)
		return
	}
	if e.stream == nil {
		if e.stream = x.Transfers.Open(now, e.Ref, e.base, e.missing == 0 && e.since+errandLife == e.until); e.stream == nil {
			e.pieces = 0
			return
		}
		needed := transfer.Pieces(e.stream.Bytes())
		if e.missing > 0 {
			needed = min(needed, e.missing)
		}
		// Little air is spent on loss that may not happen: the device will say what it lacks.
		quality := max(float32(x.Links.Quality(e.to)), 0.5)/2 + 0.49
		if grade >= air.Write { // but loss that all links share will happen, and a write has no time for many rounds
			quality = min(quality, float32(x.Links.Par())+0.02)
			needed += int(writeSlack * (1 - x.Links.Par()) * math.Sqrt(float64(needed)))
		} else if grade.Class() == air.Repair && next.Class() == air.Repair && e.missing == 0 {
			quality = max(quality, repairLink) // the next fills the air while the device says what it lacks
		}
		e.stream.Left = piecesFor(needed, quality)
		lossyRepair := grade.Presses() && next.Class() != air.Repair && x.Links.Par() < lossyPar
		if (grade >= air.Write || lossyRepair) && e.missing > 0 { // this link has shown its loss, and a further round takes far longer than a few pieces
			e.stream.Left = max(e.stream.Left, routePieces(e.missing, float32(x.Links.Quality(e.to))))
		}
	}
	x.Air.Sent(now, x.Transfers.Send(e.stream, grade, next, e.to, nil).Label)
	if x.sending.airedAt = now; grade >= air.Write {
		e.begun = true
		x.errands.wrote(now, e.stream.Bytes())
	}
	if e.stream.Left <= 0 {
		e.stream, e.pieces, e.sentAt = nil, 0, now
		x.noteEdit(now, transfer.Airing{Ref: e.Ref, From: x.Self})
	}
}
