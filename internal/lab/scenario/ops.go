package scenario

import (
	"iter"
	"time"
)

// OpKind is what a client asks for.
type OpKind uint8

// The kinds of operation.
const (
	Read OpKind = iota
	Write
	Delete
)

var opNames = [...]string{Read: "read", Write: "write", Delete: "delete"}

// String returns the kind's name in ops.csv.
func (k OpKind) String() string { return opNames[k] }

// Op is one row of ops.csv. A write or a delete goes to the item's owner.
type Op struct {
	At      time.Duration // whole milliseconds
	Kind    OpKind
	Client  int // any number from 0; it need not be a device's
	Device  int
	Item    int
	Changed int // bytes that a write replaces; at or above the size, a whole rewrite
}

// OpSource yields the same operations, in time order, at every call. It stops
// when yield returns false.
type OpSource func(yield func(Op) bool) error

// OpList returns a source of the given operations.
func OpList(ops ...Op) OpSource {
	return func(yield func(Op) bool) error {
		for _, op := range ops {
			if !yield(op) {
				break
			}
		}
		return nil
	}
}

// EachOp calls visit with every operation before the end of the run, until it returns false.
func (s *Scenario) EachOp(visit func(Op) bool) error {
	if s.Source == nil {
		return nil
	}
	end := s.Duration()
	return s.Source(func(op Op) bool { return op.At < end && visit(op) })
}

// A stream reads ahead by this many batches, so that parsing overlaps the run.
const opBatch, opBatchesAhead = 4096, 4

// OpStream hands out a scenario's operations in time order.
type OpStream struct {
	batches chan []Op
	stop    chan struct{}
	batch   []Op
	err     error // set before batches is closed
}

// Ops starts a new pass over the operations. The caller must Close it.
func (s *Scenario) Ops() *OpStream {
	o := &OpStream{batches: make(chan []Op, opBatchesAhead), stop: make(chan struct{})}
	go o.fill(s)
	return o
}

func (o *OpStream) fill(s *Scenario) {
	defer close(o.batches)
	var batch []Op
	send := func() bool {
		select {
		case o.batches <- batch:
			batch = make([]Op, 0, len(batch))
			return true
		case <-o.stop:
			return false
		}
	}
	o.err = s.EachOp(func(op Op) bool {
		batch = append(batch, op)
		return len(batch) < opBatch || send()
	})
	if len(batch) > 0 {
		send()
	}
}

// peek returns the next operation without taking it, or false at the end.
func (o *OpStream) peek() (Op, bool) {
	if len(o.batch) == 0 {
		if o.batch = <-o.batches; o.batch == nil {
			return Op{}, false
		}
	}
	return o.batch[0], true
}

// Next takes the next operation, or returns false at the end.
func (o *OpStream) Next() (Op, bool) {
	op, ok := o.peek()
	if ok {
		o.batch = o.batch[1:]
	}
	return op, ok
}

// Until takes the operations that are due at or before t.
func (o *OpStream) Until(t time.Duration) iter.Seq[Op] {
	return func(yield func(Op) bool) {
		for op, ok := o.peek(); ok && op.At <= t; op, ok = o.peek() {
			o.batch = o.batch[1:]
			if !yield(op) {
				return
			}
		}
	}
}

// Close ends the pass, and returns the error that cut it short, if any. Call it once.
func (o *OpStream) Close() error {
	close(o.stop)
	for range o.batches {
	}
	return o.err
}
