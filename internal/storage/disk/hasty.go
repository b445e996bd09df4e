package disk

import (
	"errors"
	"sync"
	"time"
)

const (
	// readPatience is how long a read is waited for, and stalledPatience how long while another is overdue: enough for what the system has cached.
	readPatience, stalledPatience = time.Second, 10 * time.Millisecond
	// maxOverdue bounds the threads that wait for a stalled disk.
	maxOverdue = 64
)

// ErrStalled means that a read has neither ended nor failed. It says nothing of the file.
var ErrStalled = errors.New("the disk has stalled on reads")

// Hasty is a folder for a caller that others wait for. Once Hurry has been called, its reads give up on a disk that stalls.
type Hasty struct {
	FS
	mu      sync.Mutex
	hurried bool
	overdue map[string]<-chan readResult
	behind
}

type readResult struct {
	data []byte
	err  error
}

// Hurry ends the patience that a start needs.
func (h *Hasty) Hurry() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.hurried, h.overdue = true, map[string]<-chan readResult{}
}

// ReadFile implements FS. An overdue read goes on, so that a later one finds the file in the system's cache.
func (h *Hasty) ReadFile(name string) ([]byte, error) {
	return h.read(span{name, 0}, func() ([]byte, error) { return h.FS.ReadFile(name) })
}

// ReadPart implements FS, in the same way.
func (h *Hasty) ReadPart(name string, at, size int) ([]byte, error) {
	return h.read(span{name, at}, func() ([]byte, error) { return h.FS.ReadPart(name, at, size) })
}

func (h *Hasty) read(of span, read func() ([]byte, error)) ([]byte, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.hurried {
		return read()
	}
	for other, result := range h.overdue {
		if len(result) > 0 {
			delete(h.overdue, other)
		}
	}
	if r, decided := h.lookBehind(of); decided {
		return r.data, r.err
	}
	if h.overdue[of.name] != nil || len(h.overdue) >= maxOverdue {
		return nil, ErrStalled
	}
	result := make(chan readResult, 1)
	go func() {
		data, err := read()
		result <- readResult{data, err}
	}()
	waits := []time.Duration{readPatience, stalledPatience} // the second, in case the whole process was paused during the first
	if len(h.overdue) > 0 {
		waits = waits[1:]
	} else if h.brief {
		waits = []time.Duration{briefPatience}
	}
	for _, wait := range waits {
		select {
		case r := <-result:
			return r.data, r.err
		case <-time.After(wait):
		}
	}
	if h.brief && len(h.overdue) == 0 {
		h.running, h.putOff = &slowRead{of, result, time.Now()}, h.putOff+1
		return nil, ErrSlow
	}
	h.overdue[of.name] = result
	return nil, ErrStalled
}
