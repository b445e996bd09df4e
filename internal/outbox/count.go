package outbox

// Count is how many writes are in each state.
type Count struct{ Waiting, Refused int }

// Count counts the queued writes. It does not wait for a change that the disk holds up.
func (o *Outbox) Count() Count { return *o.count.Load() }

func (o *Outbox) unlock() {
	o.recount()
	o.mu.Unlock()
}

func (o *Outbox) recount() {
	var count Count
	for _, q := range o.queue {
		if q.Refused() {
			count.Refused++
		} else {
			count.Waiting++
		}
	}
	o.count.Store(&count)
}
