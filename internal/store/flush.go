package store

// Ticket stands for one call of Flush. Later calls give tickets that are no lower.
// The zero Ticket is always flushed.
type Ticket uint64

// flushes remembers how far the tickets have come.
type flushes struct {
	issued, durable Ticket
	err             error // of the tickets above durable
}

// Flush asks for everything so far to be made durable: bodies other than copies,
// their roles, removals, the catalog and the notes. It does not wait.
func (s *Store) Flush() Ticket {
	s.flushes.issued++
	if s.flushes.err = s.Sync(); s.flushes.err == nil {
		s.flushes.durable = s.flushes.issued
	}
	return s.flushes.issued
}

// Flushed reports whether the flush has ended, and if so whether it failed.
// The driver steps the node when a flush ends.
func (s *Store) Flushed(t Ticket) (done bool, err error) {
	if t <= s.flushes.durable {
		return true, nil
	}
	return true, s.flushes.err
}
