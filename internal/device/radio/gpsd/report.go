package gpsd

import (
	"encoding/json"
	"math"

	"example.com/cairn/internal/model/item"
)

// gpsd's numbers for a fix's mode and status.
const (
	twoDimensions = 2 // the lowest mode with a position
	deadReckoned  = 5 // with no help from satellites
	enteredByHand = 7
	simulated     = 8
)

// worstErrorM is several radio ranges. Receivers give far more for the place where they last stood, or were made.
const worstErrorM = 1000

// report is one line from gpsd.
type report struct {
	Class, Device string
	Mode, Status  int
	Lat, Lon      *float64
	Eph           float64 // the likely horizontal error, in metres
}

// parse returns the measured position in a line, if it has one, and the receiver that it is from.
func parse(line []byte) (place item.Place, receiver string) {
	var r report
	if json.Unmarshal(line, &r) != nil || !r.measured() {
		return item.Place{}, ""
	}
	return item.PlaceAt(*r.Lat, *r.Lon), r.Device
}

func (r *report) measured() bool {
	switch {
	case r.Class != "TPV" || r.Mode < twoDimensions || r.Lat == nil || r.Lon == nil:
		return false
	case r.Status == deadReckoned || r.Status == enteredByHand || r.Status == simulated || r.Eph > worstErrorM:
		return false
	}
	// Without a fix, some receivers claim to be at the pole or where the equator meets Greenwich.
	return math.Abs(*r.Lat) < 90 && math.Abs(*r.Lon) <= 180 && (*r.Lat != 0 || *r.Lon != 0)
}
