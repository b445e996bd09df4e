package presence

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// A round that goes on from the last looks only at what has changed. One that is new looks at all.
func TestAFarEndIsToldTheSameAsIfAllWordWereGoneOver(t *testing.T) { // bug 3105
	ignore := func(item.DeviceID, uint32, time.Duration) {}
	for seed := range uint64(20) {
		random, base, van := rand.New(rand.NewPCG(seed, 0)), newTable("base", 1), newTable("van", 1)
		told, round, sent := Told{}, new(Round), 0
		for now := time.Hour; now < time.Hour+20*time.Minute; now += 2 * time.Second {
			name := fmt.Sprint("crew-", random.IntN(30))
			switch disk := (Disk{ID: 1 + uint32(random.IntN(20)/19)}); random.IntN(8) {
			case 0:
				base.HeardAfar(now-time.Duration(random.IntN(100))*time.Second, name, disk.ID, disk)
			case 1:
				van.HeardAfar(now-time.Duration(random.IntN(600))*time.Second, name, disk.ID, disk)
			case 2:
				var w wire.Writer
				van.AppendAfar(now, &w, Told{}, new(Round), 200)
				base.ReadAfar(now, item.IDOf("van"), 1, new(wire.NewReader(w)), told, ignore)
			case 3:
				base.Seek(now, item.IDOf(name))
			}
			var all, changed wire.Writer
			base.AppendAfar(now, &all, maps.Clone(told), new(Round), 1e6)
			for !base.AppendAfar(now, &changed, told, round, len(changed)+50) {
			}
			if sent += len(all); !bytes.Equal(all, changed) {
				t.Fatalf("seed %d at %v: %d bytes are told, and not %d", seed, now, len(changed), len(all))
			}
		}
		if sent == 0 {
			t.Fatal("nothing was told")
		}
	}
}
