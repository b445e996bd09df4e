package whereabouts

import (
	"testing"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/knownbug"
)

func TestACorrectedPlaceStandsWithoutTheEarlierBody(t *testing.T) {
	judge, named := knownbug.Always(t, 1313, "^the file's own place is back$"), item.PlaceAt(53.5, 9.9)
	corrected := Choose(Given{Place: item.PlaceAt(53.6, 10)}, named, Earlier{})
	if got := Choose(Given{}, named, Earlier{Place: corrected}); got == named {
		judge.Error("the file's own place is back")
	} else if got != corrected {
		t.Error(got)
	}
}
