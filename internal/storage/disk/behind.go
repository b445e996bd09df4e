package disk

import (
	"errors"
	"slices"
	"time"
)

// A caller that can ask again leaves a slow read to go on behind its back. Only one does so at a time, or they would
// queue on the card, and a slow one would pass for stalled.

const (
	// briefPatience is well above what a sound card takes for the largest body.
	briefPatience = 50 * time.Millisecond
	// So many results wait so long for their callers.
	maxEnded, endedFor = 16, 5 * time.Second
)

// ErrSlow means that the disk is busy with a read. Ask again soon.
var ErrSlow = errors.New("the disk is slow to read")

// span is a file, or a bundle's member.
type span struct {
	name string
	at   int
}

type slowRead struct {
	span
	result chan readResult
	began  time.Time
}

type behind struct {
	brief   bool
	running *slowRead
	ended   []*slowRead
	putOff  int
}

// Briefly lets the reads that do makes end in ErrSlow. No other thread may read meanwhile.
func (h *Hasty) Briefly(do func()) {
	h.brief = true
	defer func() { h.brief = false }()
	do()
}

// PutOff counts the reads that have ended so, under the same rule.
func (h *Hasty) PutOff() int { return h.putOff }

// lookBehind decides a brief read that an earlier one has made, or is in the way of.
func (h *Hasty) lookBehind(of span) (_ readResult, decided bool) {
	if r := h.running; r != nil && len(r.result) > 0 {
		h.running, h.ended = nil, append(h.ended[max(len(h.ended)+1-maxEnded, 0):], r)
	} else if r != nil && time.Since(r.began) > readPatience {
		h.running, h.overdue[r.name] = nil, r.result
	}
	h.ended = slices.DeleteFunc(h.ended, func(r *slowRead) bool { return time.Since(r.began) > endedFor })
	if !h.brief {
		return readResult{}, false
	}
	if at := slices.IndexFunc(h.ended, func(r *slowRead) bool { return r.span == of }); at >= 0 {
		result := <-h.ended[at].result
		h.ended = slices.Delete(h.ended, at, at+1)
		return result, true
	}
	if h.running != nil {
		h.putOff++
	}
	return readResult{err: ErrSlow}, h.running != nil
}
