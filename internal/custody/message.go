package custody

import (
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

// op says what a message is. Every message starts with its op, its addressee
// and the random token of the exchange. Whatever changes a device's mind echoes
// a token or ticket that it drew itself, so duplicates and replays do no harm.
type op byte

const (
	opAsk      op = iota + 1 // key, version (0 if not yet signed), size, motive: is there room?
	opAccept                 // ticket, highest version known: room is reserved
	opRefuse                 // refusal
	opOffer                  // ticket, version, whether it is saved, age: come and get it
	opWorking                // the body is being collected
	opStored                 // version, session, disk: it is synced here
	opClaim                  // whether to claim back, then of each body held: key, version, boot, writes, a higher version that it came after
	opVerdict                // session, disk, then a verdict for each
	opCrowded                // key: this device holds too many backups, so move this one
	opSurvey                 // key and version of each body: who has a copy?
	opCopies                 // a bit for each that is here, and for each that is pinned
	opRelay                  // a route, and a claim, a proof, their verdicts or a plea
	opProof                  // age and commit of a claimed body, for one more verdict
	opHandBack               // version of a displaced body, and an envelope: stage the one in the other
)

// anyone addresses a message to all who hear it.
const anyone item.DeviceID = 0

// motive says why a version is to be taken.
type motive byte

const (
	forSafety motive = iota // it needs a second holder
	forRelief               // its backup is crowded
)

type refusal byte

const (
	refuseNoRoom refusal = iota + 1
	refuseSuperseded
	refuseUnknownTicket
)

// maxAge keeps a received age from overflowing device time.
const maxAge = 50 * 365 * 24 * time.Hour

// Hear takes one wire.Custody message. It does not keep the payload. It reports whether
// the sender holds room for this device, which lapses unless the next Step comes soon.
func (k *Keeper) Hear(now time.Duration, from item.DeviceID, payload []byte) (awaited bool) {
	r := wire.NewReader(payload)
	kind, to, token := readHead(&r)
	forAll := kind == opCrowded || to == anyone && (kind == opAsk || kind == opSurvey)
	if !r.OK() || from == k.self || to != k.self && !forAll {
		return false
	}
	switch kind {
	case opAsk:
		k.hearAsk(now, from, token, to == anyone, &r)
	case opOffer:
		k.hearOffer(now, from, token, &r)
	case opAccept, opRefuse, opWorking, opStored:
		k.hearReply(now, from, token, kind, &r)
	case opClaim:
		if verdicts, ok := k.hearClaim(now, from, token, false, &r); ok {
			k.host.Send(verdicts)
		}
	case opProof:
		if verdicts, ok := k.hearProof(now, from, token, &r); ok {
			k.host.Send(verdicts)
		}
	case opHandBack:
		k.hearHandBack(now, &r)
	case opRelay:
		k.hearRelay(now, &r)
	case opVerdict:
		k.hearVerdict(now, from, token, &r)
	case opCrowded:
		k.hearCrowded(now, from, &r)
	case opSurvey:
		k.hearSurvey(from, token, &r)
	case opCopies:
		k.hearCopies(from, token, &r)
	}
	k.wakeBy(now)
	return kind == opAccept
}

func message(kind op, to item.DeviceID, token uint64) wire.Writer {
	w := make(wire.Writer, 0, 48)
	w.Byte(byte(kind))
	w.Fixed(uint64(to), 4)
	w.Fixed(token, 8)
	return w
}

func readHead(r *wire.Reader) (kind op, to item.DeviceID, token uint64) {
	return op(r.Byte()), item.DeviceID(r.Fixed(4)), r.Fixed(8)
}

func writeVersion(w *wire.Writer, v item.Version) { w.Uint(uint64(v)) }

func readVersion(r *wire.Reader) item.Version {
	return item.Version(r.Uint(uint64(item.MaxVersion)))
}

func writeAge(w *wire.Writer, age time.Duration) {
	w.Uint(uint64(min(max(age, 0), maxAge) / time.Millisecond))
}

func readAge(r *wire.Reader) time.Duration {
	return time.Duration(r.Uint(uint64(maxAge/time.Millisecond))) * time.Millisecond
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

func (k *Keeper) incarnation() incarnation { return incarnation{k.session, k.store.DiskID()} }

func (in incarnation) write(w *wire.Writer) {
	w.Fixed(uint64(in.session), 4)
	w.Fixed(uint64(in.disk), 4)
}

func readIncarnation(r *wire.Reader) incarnation {
	return incarnation{uint32(r.Fixed(4)), uint32(r.Fixed(4))}
}
