package presence

import (
	"iter"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// Heard yields every device that has been heard of, directly or through others, and when it last was.
func (t *Table) Heard() iter.Seq2[item.DeviceID, time.Duration] {
	return func(yield func(item.DeviceID, time.Duration) bool) {
		for _, d := range t.list {
			if d.heardAt > wire.LongAgo && !yield(d.id, d.heardAt) {
				return
			}
		}
	}
}
