package check

import (
	"slices"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

var (
	belowFloor       = rule{Backwards, "below-floor"}
	clientWentBack   = rule{Backwards, "client-went-back"}
	deviceWentBack   = rule{Backwards, "device-went-back"}
	savedBelow       = rule{Backwards, "saved-below"}
	servedSuperseded = rule{Backwards, "served-superseded"}
)

// answer is a read that raised the highest version that a device or a client had seen.
type answer struct {
	version   uint64
	sent, end record.Ms
}

// climb adds a read, in the order of their ends, and returns the higher answers
// that had ended more than `lag` before it was sent.
// Reads that overlap may come in any order.
func climb(answers map[int32][]answer, who int32, op *record.Op, lag record.Ms) (higher []answer) {
	list := answers[who]
	if len(list) == 0 || op.Version > list[len(list)-1].version {
		answers[who] = append(list, answer{op.Version, op.Sent, op.End})
		return nil
	}
	for _, a := range slices.Backward(list) {
		if a.version <= op.Version {
			break
		}
		if a.end+lag < op.Sent {
			higher = append(higher, a)
		}
	}
	return higher
}

func (j *judge) checkBackwards() {
	several := len(j.it.Versions) > 1
	if several {
		clear(j.byDevice)
		clear(j.byClient)
		j.checkSaveOrder()
		j.checkSpanOrder()
	}
	for i := range j.it.Ops {
		op := &j.it.Ops[i]
		if !op.Served() {
			continue
		}
		if op.Version < op.Min {
			j.flag(belowFloor, op.End, op.Device, "served version %d to a client whose floor was %d", op.Version, op.Min)
		} else if several && op.Kind == record.Read {
			if higher := climb(j.byClient, op.Client, op, j.t.Lag); higher != nil {
				j.flag(clientWentBack, op.End, op.Device, "client %d got version %d after version %d", op.Client, op.Version, higher[0].version)
			}
		}
		if several {
			j.checkDeviceOrder(op)
		}
	}
}

func (j *judge) checkDeviceOrder(op *record.Op) {
	d := &j.t.Device[op.Device]
	if list := j.byDevice[op.Device]; len(d.Faults) > 0 && len(list) > 0 {
		// Damage may be noticed at any time, but a device that has not restarted still knows what it served.
		last := list[len(list)-1]
		if d.SessionAt(last.sent) != d.SessionAt(op.End) && !d.Intact(j.it.Number, last.sent, op.End) {
			j.byDevice[op.Device] = nil
		}
	}
	if higher := climb(j.byDevice, op.Device, op, 0); higher != nil {
		j.flag(deviceWentBack, op.End, op.Device, "served version %d, having served version %d at %.3f s",
			op.Version, higher[0].version, higher[0].end.Seconds())
	}
}

// checkSpanOrder finds a device that is ready to serve below what it has held since its start.
func (j *judge) checkSpanOrder() {
	for _, device := range j.it.Holders {
		d := &j.t.Device[device]
		var highest timeline.Span
		for _, s := range j.it.SpansOf(device) {
			if s.Version >= highest.Version || d.SessionAt(s.From) != d.SessionAt(highest.From) {
				highest = s
			} else if !s.Retired && !s.PutAway {
				j.flag(deviceWentBack, s.From, device, "would serve version %d, having held version %d", s.Version, highest.Version)
			}
		}
	}
}

// checkSaveOrder makes sure that an owner with an intact disk gives a later write a higher version.
func (j *judge) checkSaveOrder() {
	var highest *record.Op
	for i := range j.it.Ops {
		op := &j.it.Ops[i]
		if op.Outcome != record.Saved {
			continue
		}
		if highest == nil || op.Version > highest.Version || op.Device != highest.Device ||
			!j.t.Device[op.Device].Intact(j.it.Number, highest.Sent, op.End) {
			highest = op
		} else if op.Version < highest.Version && j.attempts[bodyOf(op)].firstSent > highest.End {
			j.flag(savedBelow, op.End, op.Device, "saved a new write as version %d, after version %d", op.Version, highest.Version)
		}
	}
}
