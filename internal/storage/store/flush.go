package store

import (
	"errors"
	"time"
)

// Ticket stands for one call of Flush. The zero Ticket is always flushed.
type Ticket uint64

// flushes remembers how far the tickets have come.
type flushes struct {
	issued, ended Ticket
	failed        Ticket // it and all before it count as failed
	err           error
	due           time.Duration // of the next that nobody waits for
	retryAt       time.Duration
}

// Flush asks for everything so far to be made durable: bodies other than copies,
// their roles, removals, the catalog and the notes. It does not wait for a driver.
func (s *Store) Flush() Ticket {
	if s.settled && s.running == nil && !s.logIsBehind() && !s.looseNames && len(s.queue)+len(s.unlinked)+len(s.litter)+len(s.misnamed)+len(s.toSync) == 0 {
		return 0
	}
	s.flushes.issued++
	t := s.flushes.issued
	_ = s.catchUp() // the ticket has the error
	return t
}

// Flushed reports whether a flush has ended. The driver steps the node when one does.
//
// A failure fails every ticket issued until then, for good, since it may undo
// changes that they stood for. So a caller remembers a success.
func (s *Store) Flushed(t Ticket) (done bool, err error) {
	if t != 0 && t <= s.flushes.failed {
		return true, s.flushes.err
	}
	return t <= s.flushes.ended, nil
}

func (f *flushes) fail(err error) { f.ended, f.failed, f.err = f.issued, f.issued, err }

// Sync is Flush for a store that has no driver, as at a start.
func (s *Store) Sync() error {
	done, err := s.Flushed(s.Flush())
	if !done {
		return errors.New("only the driver may wait for the disk")
	}
	return err
}

// BeforeServing returns the zero Ticket if no crash can bring back a body or a
// catalog version lower than Held(i), or than the item's deletion. Otherwise it
// starts a flush, after which the caller asks again. The catalog must have been
// told of the version first.
func (s *Store) BeforeServing(i Index) Ticket {
	s.outrankUnread(i, s.Entry(i).Version)
	if s.cannotGoBack(i) {
		return 0
	}
	if t := s.Flush(); !s.cannotGoBack(i) {
		return t
	}
	return 0
}

func (s *Store) cannotGoBack(i Index) bool {
	e := s.Entry(i)
	if e.held != 0 && e.logged() && s.slot(e.held).Version <= e.Version {
		s.slot(e.held).listed = true
	}
	return (s.settled || s.isVouched(i)) && !e.is(unlinked) && (e.logged() || !e.Deleted && e.held != 0 && s.slot(e.held).listed)
}
