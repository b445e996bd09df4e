package record

import (
	"math"
	"time"
)

// format says how one kind of row is stored.
type format[Row any] struct {
	file, header string
	write        func(line, *Row) line
	read         func(*fields) Row
}

func (f format[Row]) accepts(header string) bool {
	return header == f.header || f.header == opHeader && header == unqueuedOpHeader ||
		f.file == bodyFormat.file && (header == unsizedBodyHeader || header == unsizedBodyHeader+",bytes" || header == unsizedBodyHeader+",bytes,set_aside")
}

// OverNothing is the Min of a write whose base says that its item has no version. That of a plain overwrite is 0.
const OverNothing = 1

const (
	// unqueuedOpHeader is that of the runs of earlier builds, which can still be checked.
	unqueuedOpHeader = "op,client,device,item,start_ms,end_ms,outcome,version,digest,age_ms,sent_ms,min"
	opHeader         = unqueuedOpHeader + ",queued"
)

var (
	historyFormat = format[Op]{"history.csv.gz", opHeader, writeOp, readOp}
	probeFormat   = format[Op]{"probes.csv.gz", opHeader, writeOp, readOp}
)

func writeOp(l line, op *Op) line {
	l = l.text(op.Kind.String()).int(op.Client).int(op.Device).int(op.Item).ms(op.Start).ms(op.End).text(op.Outcome.String())
	return l.uint(op.Version).digest(op.Digest).ms(op.Age).ms(op.Sent).uint(op.Min).flag(op.Queued)
}

func readOp(f *fields) Op {
	return Op{Kind: Kind(f.oneOf(kindNames)), Client: f.int(), Device: f.int(), Item: f.int(), Start: f.ms(), End: f.ms(),
		Outcome: Outcome(f.oneOf(outcomeNames)), Version: f.uint(), Digest: f.digest(), Age: f.ms(), Sent: f.ms(), Min: f.uint(),
		Queued: f.more && f.flag()}
}

var holdingFormat = format[Holding]{"holdings.csv.gz", "ms,device,item,version,state,pinned,fetched",
	func(l line, h *Holding) line {
		return l.ms(h.At).int(h.Device).int(h.Item).uint(h.Version).text(stateNames[h.State]).flag(h.Pinned).flag(h.Fetched)
	},
	func(f *fields) Holding {
		return Holding{At: f.ms(), Device: f.int(), Item: f.int(), Version: f.uint(),
			State: State(f.oneOf(stateNames)), Pinned: f.flag(), Fetched: f.flag()}
	}}

// unsizedBodyHeader is that of the runs of earlier builds, which can still be checked.
const unsizedBodyHeader = "device,item,version,digest"

var bodyFormat = format[Body]{"bodies.csv.gz", unsizedBodyHeader + ",bytes,set_aside,bare",
	func(l line, b *Body) line {
		return l.int(b.Device).int(b.Item).uint(b.Version).digest(b.Digest).int(b.Bytes).flag(b.SetAside).flag(b.Bare)
	},
	func(f *fields) Body {
		b := Body{Device: f.int(), Item: f.int(), Version: f.uint(), Digest: f.digest()}
		if f.more {
			b.Bytes = f.int()
		}
		if f.more {
			b.SetAside = f.flag()
		}
		if f.more {
			b.Bare = f.flag()
		}
		return b
	}}

var faultFormat = format[Fault]{"faults.csv.gz", "ms,fault,device,arg",
	func(l line, f *Fault) line { return l.ms(f.At).text(f.Kind).int(f.Device).float(f.Arg) },
	func(f *fields) Fault {
		return Fault{At: f.ms(), Kind: string(f.next()), Device: f.int(), Arg: f.float()}
	}}

var regroupFormat = format[Regroup]{"regroups.csv.gz", "ms,device",
	func(l line, r *Regroup) line { return l.ms(r.At).int(r.Device) },
	func(f *fields) Regroup { return Regroup{At: f.ms(), Device: f.int()} }}

var memberFormat = format[Member]{"groups.csv.gz", "device,member",
	func(l line, m *Member) line { return l.int(m.Device).int(m.Member) },
	func(f *fields) Member { return Member{f.int(), f.int()} }}

var airFormat = format[Air]{"airtime.csv.gz", "second,purpose,ns",
	func(l line, a *Air) line { return l.int(a.Second).text(a.Purpose).uint(uint64(a.Time)) },
	func(f *fields) Air {
		return Air{Second: f.int(), Purpose: string(f.next()), Time: time.Duration(f.uint())}
	}}

var idleFormat = format[Idle]{"idle.csv.gz", "second,ns",
	func(l line, i *Idle) line { return l.int(i.Second).uint(uint64(i.Time)) },
	func(f *fields) Idle { return Idle{Second: f.int(), Time: time.Duration(f.uint())} }}

var burstFormat = format[Burst]{"bursts.csv.gz", "ms,device,item,ns",
	func(l line, b *Burst) line { return l.ms(b.At).int(b.Device).int(b.Item).uint(uint64(b.Time)) },
	func(f *fields) Burst {
		return Burst{At: f.ms(), Device: f.int(), Item: f.int(), Time: time.Duration(f.uint())}
	}}

// The name differs from a scenario's items.csv so that the two are never mixed up.
var itemFormat = format[Item]{"owners.csv.gz", "owner,bytes",
	func(l line, it *Item) line { return l.int(it.Owner).int(it.Bytes) },
	func(f *fields) Item { return Item{Owner: f.int(), Bytes: f.int()} }}

type position struct {
	second, device int32
	Point
}

var positionFormat = format[position]{"positions.csv.gz", "second,device,x_cm,y_cm",
	func(l line, p *position) line {
		return l.int(p.second).int(p.device).int(centimetres(p.X)).int(centimetres(p.Y))
	},
	func(f *fields) position {
		return position{f.int(), f.int(), Point{fromCentimetres(int64(f.int())), fromCentimetres(int64(f.int()))}}
	}}

func centimetres(metres float32) int32 { return int32(math.Round(float64(metres) * 100)) }
func fromCentimetres(cm int64) float32 { return float32(float64(cm) / 100) }
