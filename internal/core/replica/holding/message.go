package holding

import (
	"time"

	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
	"example.com/cairn/internal/storage/store"
)

// Op says what a message is. Every message starts with its op, its addressee and the random token of
// the exchange. Whatever changes a device's mind echoes a token or ticket that it drew itself, or
// stays true for good, so duplicates and replays do no harm.
type Op byte

const (
	OpAsk          Op = iota + 1 // key, version (0 if not yet signed), size, motive, terms, perhaps fresh bytes: is there room?
	opAccept                     // ticket, highest version known, wall clock: room is reserved
	opRefuse                     // refusal
	OpOffer                      // ticket, version, timing, the members that it names, and a third's fellows or a parcel's key and commit: come and get it
	opWorking                    // the body is being collected
	OpStored                     // version, session, disk, whether it is to be switched off, key, whether it is counted on, perhaps a tag: it is synced here
	OpClaim                      // whether to claim back, then the key, version and line of each body held
	OpVerdict                    // session, disk, then a verdict for each, a signature if any lets a body go, and the fellows of each own one
	opMove                       // key, whether it has no room to read: this device holds too many backups, so move this one
	opSurvey                     // key and version of each body: who has a copy?
	opCopies                     // a bit for each that is here, for each that is pinned, and for each of those that is no third
	OpRelay                      // a route, and a message for a device out of direct reach
	OpShow                       // timing and commit of a claimed body, for one more verdict
	OpWanted                     // key, version: its owner needs this displaced body
	opAskWitness                 // key, version, line and mark of each old write: who has a commit that follows it?
	opWitness                    // such a commit, or nothing
	opSummary                    // a checksum of each share of the notices. One that is addressed gets one back
	opNotices                    // a page of one share: the numbers of both, then each key, version and state. Its token counts the revoked keys
	opRelayed                    // an opRelay has come this far
	opStock                      // key and version of each body: which have you pinned, and do you stay?
	opInStock                    // whether it stays, its room for copies, a bit for each that is pinned and for each that is a copy
	opAskDiscards                // key and version of each hidden body: has its owner discarded it?
	opDiscards                   // those that it has, and its signature
	opAskListed                  // key, and a mark as the token: whose list from an earlier release has this write?
	opListed                     // key, and the version that it made
	opFarWord                    // its battery's time, whether it is leaving and its room, as in a beacon
	opFellow                     // key, version, and a device that has confirmed its pin of that
	opRecital                    // the key, version and line of some pinned bodies whose numbers were drawn
	opSettling                   // key and version of a settled one, and its owner's signature
	opIntroduce                  // whether to answer, and what gives two devices a secret for their receipts
	opAskSettlings               // key and version of some that are said to be settled: who has the signature?
)

// These follow OpBases.
const (
	opAskReceipt = OpBases + 1 + iota // key and version of the sender's own write: have you stored it?
	opReceipt                         // session, disk, and a signature that it has
)

// Anyone addresses a message to all who hear it.
const Anyone item.DeviceID = 0

// Heard is a message whose head has been read.
type Heard struct {
	wire.Reader
	Op       Op
	From, To item.DeviceID
	Token    uint64
	via      item.DeviceID // the neighbour that sent it here
	reply    func([]byte)
}

func ReadHead(from item.DeviceID, payload []byte) Heard {
	m := Heard{Reader: wire.NewReader(payload), From: from, via: from}
	m.Further() // here, and not in the frame, so that they pass relays and links with the message
	op := Op(m.Byte())
	if op&field.Must != 0 {
		m.FailTooNew()
	}
	m.Op, m.To, m.Token = op, item.DeviceID(m.Fixed(4)), m.Fixed(8)
	return m
}

// Hear takes one wire.Custody message. It does not keep the payload. It reports whether
// the sender holds room for this device, which lapses unless the next Step comes soon.
func (h *Holder) Hear(now time.Duration, from item.DeviceID, payload []byte) (awaited bool) {
	head := ReadHead(from, payload)
	if from != h.Self {
		h.bookings.follow(head, now)
	}
	if head.Op == OpStored && head.To != h.Self && from != h.Self {
		h.Now = now
		h.Shelf.overhearStored(head)
	} else if head.Op == OpOffer && head.To != h.Self && from != h.Self {
		h.Now = now
		h.Intake.overhearOffer(head)
	}
	if !head.OK() || from == h.Self || head.To != h.Self && head.To != Anyone && head.Op != opMove {
		return false
	}
	m := head
	h.Now, m.reply = now, h.broadcast
	h.WakeBy(now)
	switch m.Op {
	case OpAsk:
		h.Intake.hearAsk(&m)
	case OpOffer:
		h.Intake.hearOffer(&m)
	case opAccept, opRefuse, opWorking, OpStored:
		h.Placer.hear(&m)
	case opSurvey:
		h.spread.surveys.hearSurvey(&m)
	case opCopies:
		if !h.Shelf.hearOfThirds(&m) {
			h.spread.surveys.hearCopies(&m)
		}
	case opStock:
		h.spread.handover.hearStock(&m)
	case opInStock:
		h.spread.handover.hearInStock(&m)
	case opSummary:
		h.Notices.hearSummary(&m)
	case opNotices:
		if h.heedRevocation(); m.Token == h.Notices.revokedKeys { // a link may still bring one from before
			h.Notices.hearShare(&m)
		}
	case opSettling:
		h.Notices.hearSettling(&m)
	case opIntroduce:
		h.Shelf.receipts.hearIntroduction(&m)
	case opAskSettlings:
		h.Notices.hearAskSettlings(&m)
	case opFellow:
		h.Shelf.hearFellow(&m)
	case opFarWord:
		h.hearFarWord(&m)
	case opRelayed:
		h.hearRelayed(&m)
	case OpRelay:
		h.hearRelay(&m)
	default:
		h.hearFromAnyDistance(&m)
	}
	return m.Op == opAccept
}

func (h *Holder) hearFromAnyDistance(m *Heard) {
	switch m.Op {
	case OpBases:
		h.hearOfBases(m)
	case OpClaim:
		h.Auditor.hearClaim(m)
	case OpShow:
		h.Auditor.hearShow(m)
	case OpVerdict:
		h.Auditor.hearVerdict(m)
	case opMove:
		h.spread.pleas.hearMove(m)
	case OpWanted:
		h.spread.hearWanted(m)
	case opRecital:
		h.Shelf.hearRecital(m)
	case opAskWitness:
		h.Shelf.hearAskWitness(m)
	case opWitness:
		h.Shelf.hearWitness(m)
	case opAskListed:
		h.Shelf.hearAskListed(m)
	case opListed:
		h.Shelf.hearListed(m)
	case opAskReceipt:
		h.Shelf.hearAskReceipt(m)
	case opReceipt:
		h.Placer.hearReceipt(m)
	case opAskDiscards:
		h.Notices.hearAskDiscards(m)
	case opDiscards:
		h.Notices.hearDiscards(m)
	}
}

func Message(kind Op, to item.DeviceID, token uint64) wire.Writer {
	w := make(wire.Writer, 0, 48)
	w.Byte(byte(kind))
	w.Fixed(uint64(to), 4)
	w.Fixed(token, 8)
	return w
}

func WriteVersion(w *wire.Writer, v item.Version) { w.Uint(uint64(v)) }

func ReadVersion(r *wire.Reader) item.Version {
	return item.Version(r.Uint(uint64(item.MaxVersion)))
}

func (id VersionID) Write(w *wire.Writer) {
	w.Fixed(uint64(id.Key), 8)
	WriteVersion(w, id.Version)
}

func readVersionID(r *wire.Reader) VersionID { return VersionID{item.Key(r.Fixed(8)), ReadVersion(r)} }

func (d *Device) WriteTiming(w *wire.Writer, t history.Timing) {
	w.Age(d.Now-t.At, time.Millisecond)
	w.Age(t.Blur, time.Millisecond)
	if t.OnWallClock {
		t.Trust = setBackOnWallClock
	}
	w.Byte(byte(t.Trust))
}

// setBackOnWallClock stands for both on the air.
const setBackOnWallClock = history.Measured + 1

func (d *Device) readTiming(r *wire.Reader) history.Timing {
	at, blur := d.Now-r.Age(time.Millisecond), min(r.Age(time.Millisecond), store.MaxBlur)
	trust := history.Trust(r.Uint(uint64(setBackOnWallClock)))
	if trust > history.Measured {
		return history.Timing{At: at, Blur: blur, Trust: history.SetBack, OnWallClock: true}
	}
	return history.Timing{At: at, Blur: blur, Trust: trust}
}

// readCommit takes the rest of a message, and returns nil unless that is a commit with a good signature.
func (d *Device) readCommit(r *wire.Reader) *item.Commit {
	c, _, err := item.ParseHead(r.Rest())
	if !r.OK() || err != nil || d.Identity.VerifyCommit(c) != nil {
		return nil
	}
	return c
}

func WriteFlag(w *wire.Writer, set bool) {
	if set {
		w.Byte(1)
	} else {
		w.Byte(0)
	}
}

func ReadFlag(r *wire.Reader) bool { return r.Byte() != 0 }

// Incarnation tells one run of a device, and the disk that it ran on, from any other.
type Incarnation struct{ Session, Disk uint32 }

func (d *Device) Incarnation() Incarnation { return Incarnation{d.session, d.Store.DiskID()} }

func (in Incarnation) Write(w *wire.Writer) {
	w.Fixed(uint64(in.Session), 4)
	w.Fixed(uint64(in.Disk), 4)
}

func readIncarnation(r *wire.Reader) Incarnation {
	return Incarnation{uint32(r.Fixed(4)), uint32(r.Fixed(4))}
}
