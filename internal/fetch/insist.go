package fetch

import (
	"slices"
	"time"

	"example.com/cairn/internal/store"
	"example.com/cairn/internal/transfer"
)

const (
	// A read that comes within insistWithin of the end of one that missed counts insistBoost times as much, up to maxInsistence.
	insistWithin  = 3 * time.Second
	insistBoost   = 16
	maxInsistence = 4096
	// insistAfter tells a repeat from several reads at once.
	insistAfter = time.Second
	maxInsisted = 32
)

// awaited is a recent read that had to wait.
type awaited struct {
	index           store.Index
	began, deadline time.Duration
	reads           float32
}

// insistence returns how many reads a waiting one counts for. Somebody who asks again at once
// needs the item, and should not lose for ever to what others are merely expected to read.
func (f *Fetcher) insistence(now time.Duration, i store.Index, deadline time.Duration) float32 {
	f.awaited = slices.DeleteFunc(f.awaited, func(a awaited) bool { return now > a.deadline+insistWithin })
	for at := range f.awaited {
		if a := &f.awaited[at]; a.index == i {
			if now < a.began+insistAfter {
				return 1
			}
			*a = awaited{i, now, deadline, min(a.reads*insistBoost, maxInsistence)}
			return a.reads
		}
	}
	f.awaited = append(f.awaited[max(len(f.awaited)+1-maxInsisted, 0):], awaited{i, now, deadline, 1})
	return 1
}

// outbids reports whether a request is worth so much more than the last that it is sent without the usual pause.
func outbids(reads float32, last transfer.Grade) bool {
	return transfer.Scale(reads) >= last+3*transfer.Octave
}
