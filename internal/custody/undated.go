package custody

import "time"

// noteWithin is how long a refusal may wait for the disk, however short its client's wait.
const noteWithin = 2 * time.Second

// AwaitsNote returns for how much longer the refusal of a request must wait for the disk to sync its stamp, or 0.
// If the power failed first, an undated repeat would pass a later write.
func (r *Request) AwaitsNote(waited time.Duration) time.Duration {
	if r.IdempotencyKey == "" {
		return 0
	}
	return max(r.Wait-waited, noteWithin)
}
