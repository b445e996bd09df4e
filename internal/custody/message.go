package custody

import (
	"time"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

// op says what a message is. Every message starts with its op, its addressee and the random token of
// the exchange. Whatever changes a device's mind echoes a token or ticket that it drew itself, or
// stays true for good, so duplicates and replays do no harm.
type op byte

const (
	opAsk         op = iota + 1 // key, version (0 if not yet signed), size, motive, terms: is there room?
	opAccept                    // ticket, highest version known, wall clock: room is reserved
	opRefuse                    // refusal
	opOffer                     // ticket, version, timing, and for a parcel its key and the commit: come and get it
	opWorking                   // the body is being collected
	opStored                    // version, session, disk, whether it is to be switched off: it is synced here
	opClaim                     // whether to claim back, then the key, version and line of each body held
	opVerdict                   // session, disk, then a verdict for each, and a signature if any lets a body go
	opMove                      // key: this device holds too many backups, so move this one
	opSurvey                    // key and version of each body: who has a copy?
	opCopies                    // a bit for each that is here, and for each that is pinned
	opRelay                     // a route, and a message for a device out of direct reach
	opShow                      // timing and commit of a claimed body, for one more verdict
	opWanted                    // key, version: its owner needs this displaced body
	opAskList                   // key, missing version and next lower known one of each gap in a list of writes
	opList                      // the entries between them, for each
	opSummary                   // a checksum of each share of the notices
	opNotices                   // one share: its number, then each key, version and state
	opInquiry                   // see inquiryReport
	opRelayed                   // an opRelay has come this far
	opStock                     // key and version of each body: which have you pinned, and do you stay?
	opInStock                   // whether it stays, its room for copies, a bit for each that is pinned and for each that is a copy
	opAskDiscards               // key and version of each hidden body: has its owner discarded it?
	opDiscards                  // those that it has, and its signature
)

// anyone addresses a message to all who hear it.
const anyone item.DeviceID = 0

// heard is a message whose head has been read.
type heard struct {
	wire.Reader
	op       op
	from, to item.DeviceID
	token    uint64
	via      item.DeviceID // the neighbour that sent it here
	reply    func([]byte)
}

func readHead(from item.DeviceID, payload []byte) heard {
	m := heard{Reader: wire.NewReader(payload), from: from, via: from}
	m.op, m.to, m.token = op(m.Byte()), item.DeviceID(m.Fixed(4)), m.Fixed(8)
	return m
}

// Hear takes one wire.Custody message. It does not keep the payload. It reports whether
// the sender holds room for this device, which lapses unless the next Step comes soon.
func (k *Keeper) Hear(now time.Duration, from item.DeviceID, payload []byte) (awaited bool) {
	head := readHead(from, payload)
	if !head.OK() || from == k.self || head.to != k.self && head.to != anyone && head.op != opMove {
		return false
	}
	m := head
	k.now, m.reply = now, k.host.Send
	k.wakeBy(now)
	switch m.op {
	case opAsk:
		k.intake.hearAsk(&m)
	case opOffer:
		k.intake.hearOffer(&m)
	case opAccept, opRefuse, opWorking, opStored:
		k.placer.hear(&m)
	case opSurvey:
		k.repairs.surveys.hearSurvey(&m)
	case opCopies:
		k.repairs.surveys.hearCopies(&m)
	case opStock:
		k.repairs.handover.hearStock(&m)
	case opInStock:
		k.repairs.handover.hearInStock(&m)
	case opSummary:
		k.notices.hearSummary(&m)
	case opNotices:
		k.notices.hearShare(&m)
	case opInquiry:
		k.writer.inquiries.hear(&m)
	case opRelayed:
		k.hearRelayed(&m)
	case opRelay:
		k.hearRelay(&m)
	default:
		k.hearFromAnyDistance(&m)
	}
	return m.op == opAccept
}

func (k *Keeper) hearFromAnyDistance(m *heard) {
	switch m.op {
	case opClaim:
		k.auditor.hearClaim(m)
	case opShow:
		k.auditor.hearShow(m)
	case opVerdict:
		k.auditor.hearVerdict(m)
	case opMove:
		k.relief.hearMove(m)
	case opWanted:
		k.repairs.hearWanted(m)
	case opAskDiscards:
		k.notices.hearAskDiscards(m)
	case opDiscards:
		k.notices.hearDiscards(m)
	case opAskList:
		k.lists.hearAsk(m)
	case opList:
		k.lists.hearList(m)
	}
}

func message(kind op, to item.DeviceID, token uint64) wire.Writer {
	w := make(wire.Writer, 0, 48)
	w.Byte(byte(kind))
	w.Fixed(uint64(to), 4)
	w.Fixed(token, 8)
	return w
}

func writeVersion(w *wire.Writer, v item.Version) { w.Uint(uint64(v)) }

func readVersion(r *wire.Reader) item.Version {
	return item.Version(r.Uint(uint64(item.MaxVersion)))
}

func (id versionID) write(w *wire.Writer) {
	w.Fixed(uint64(id.key), 8)
	writeVersion(w, id.version)
}

func readVersionID(r *wire.Reader) versionID { return versionID{item.Key(r.Fixed(8)), readVersion(r)} }

func (d *device) writeTiming(w *wire.Writer, t history.Timing) {
	w.Age(d.now-t.At, time.Millisecond)
	w.Byte(byte(t.Trust))
}

func (d *device) readTiming(r *wire.Reader) history.Timing {
	return history.Timing{At: d.now - r.Age(time.Millisecond), Trust: history.Trust(r.Uint(uint64(history.Measured)))}
}

// readCommit takes the rest of a message, and returns nil unless that is a commit with a good signature.
func (d *device) readCommit(r *wire.Reader) *item.Commit {
	c, _, err := item.ParseHead(r.Rest())
	if !r.OK() || err != nil || d.identity.VerifyCommit(c) != nil {
		return nil
	}
	return c
}

func writeFlag(w *wire.Writer, set bool) {
	if set {
		w.Byte(1)
	} else {
		w.Byte(0)
	}
}

func readFlag(r *wire.Reader) bool { return r.Byte() != 0 }

// incarnation tells one run of a device, and the disk that it ran on, from any other.
type incarnation struct{ session, disk uint32 }

func (d *device) incarnation() incarnation { return incarnation{d.session, d.store.DiskID()} }

func (in incarnation) write(w *wire.Writer) {
	w.Fixed(uint64(in.session), 4)
	w.Fixed(uint64(in.disk), 4)
}

func readIncarnation(r *wire.Reader) incarnation {
	return incarnation{uint32(r.Fixed(4)), uint32(r.Fixed(4))}
}
