package whereabouts

import "example.com/cairn/internal/model/item"

// sameM is how far a point may be off, by rounding, and still be its file's.
const sameM = 1

// Given is what a write says of its place.
type Given struct {
	item.Place             // its point and its extent may each be unknown
	NoPlace, NoExtent bool // remove them; the first removes both
}

// LeavesOpen reports whether the point or the extent is to come from elsewhere.
func (g Given) LeavesOpen() bool { return !g.NoPlace && !(g.Known && (g.Extent.Known() || g.NoExtent)) }

// Earlier is the version that a write replaces. It is zero if there is none.
type Earlier struct {
	Place  item.Place
	Body   []byte
	ByHand item.ByHand // as its type says, for which earlier releases have only the body
}

// Choose returns a new version's place, given the one that its body names.
//
// What the write says comes first, then the body, then the earlier version. But where that version differs from what
// its own body named, a person has corrected the file, and the correction stands.
func Choose(given Given, named item.Place, earlier Earlier) item.Place {
	return ChooseBy(func(body []byte) item.Place { return Of(body).Place }, given, named, earlier)
}

// ChooseBy is Choose for one who may know already which place the earlier body names.
func ChooseBy(placeIn func(body []byte) item.Place, given Given, named item.Place, earlier Earlier) item.Place {
	if given.NoPlace {
		return item.Place{}
	}
	point, extent := earlier.Place, earlier.Place.Extent
	if named.Known {
		byHand := earlier.ByHand
		if byHand == (item.ByHand{}) {
			byHand = Corrections(earlier.Place, placeIn(earlier.Body))
		}
		if !byHand.Point {
			point = named
		}
		if !byHand.Extent {
			extent = named.Extent
		}
	}
	if given.Extent.Known() && (!point.Known || !named.Known && extent.Known() && samePoint(point, extent.Middle())) {
		point = given.Extent.Middle()
	}
	if given.Known {
		point = given.Place
	}
	if given.Extent.Known() || given.NoExtent {
		extent = given.Extent
	}
	if !point.Known {
		return item.Place{}
	}
	point.Extent = extent
	return point
}

// Corrections returns where a version's place differs from the one that its body names.
func Corrections(place, named item.Place) item.ByHand {
	if !named.Known {
		return item.ByHand{}
	}
	return item.ByHand{Point: !samePoint(place, named), Extent: place.Known && place.Extent != named.Extent}
}

func samePoint(a, b item.Place) bool {
	a.Extent = item.Extent{}
	return a.Known == b.Known && a.MetresFrom(b) <= sameM
}
