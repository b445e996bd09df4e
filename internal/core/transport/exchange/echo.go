package exchange

import (
	"math"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// A write takes five short messages, one after another, and its few seconds hold only a few repeats on busy air.
// So where all links lose frames, each goes in so many that all are lost at most once in lostOnceIn times (journal/failing-together.md).
const lostOnceIn, mostEchoes = 6, 3

// Echo repeats a message that a write waits for, and that has just been added to the outbox.
// In a jam it is talk that makes frames collide, and more would add to that.
func (x *Exchange) Echo(now time.Duration, kind wire.Kind, message []byte) {
	if x.Air.Jam(now) > 0 {
		return
	}
	for sent := 1; sent <= mostEchoes && math.Pow(1-x.Links.Par(), float64(sent)) > 1.0/lostOnceIn; sent++ {
		x.Out.Flush()
		x.Out.Add(kind, message)
	}
}

// TriesFor returns how many messages to a neighbour draw one answer, while the air has room for more. Otherwise it returns 1.
func (x *Exchange) TriesFor(now time.Duration, id item.DeviceID) int {
	quality := min(x.Links.Quality(id), x.Links.Par())
	if quality == 0 || x.Air.Busy(now) || x.Air.Jam(now) > 0 {
		return 1
	}
	return int(min(1/(quality*quality), 1+mostEchoes))
}
