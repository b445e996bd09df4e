package link

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

func TestAWithheldPositionChangesNoByteOfABeacon(t *testing.T) {
	beacon := func(place item.Place, withheld bool) string {
		table := New(1, rand.New(rand.NewPCG(1, 1)))
		table.WithholdPosition = withheld
		table.Fix(time.Second, place)
		var w wire.Writer
		table.AppendBeacon(time.Second, &w, 3*time.Second)
		return string(w)
	}
	gate, withoutFix := item.PlaceAt(53.54, 9.98), beacon(item.Place{}, false)
	if beacon(gate, true) != withoutFix || beacon(gate, false) == withoutFix {
		t.Error("only a beacon whose position is not withheld should differ from one without a fix")
	}
}
