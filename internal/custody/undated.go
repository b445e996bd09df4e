package custody

import "time"

// noteWithin is how long a refusal may wait for the disk, however short its client's wait.
const noteWithin = 2 * time.Second

// AwaitsNote returns for how much longer the refusal of a request must wait for the disk to sync its stamp, or 0.
// Nothing else shows that an undated write is old. If the power failed first, its repeat would pass a later write.
func (r *Request) AwaitsNote(waited time.Duration) time.Duration {
	if r.IdempotencyKey == "" || r.First || r.RepeatAfter > 0 {
		return 0
	}
	return max(r.Wait-waited, noteWithin)
}
