package item

import "strings"

// ByHand says which parts of a version's place differ from what its body names. The next write keeps those, even if that body is out of reach.
// It stands in the stored type before any Bounds, as a parameter that earlier releases pass on.
type ByHand struct{ Point, Extent bool }

const byHandStart = ";^="

var byHandMarks = map[ByHand]string{{true, false}: byHandStart + "p", {false, true}: byHandStart + "e", {true, true}: byHandStart + "b"}

// ByHandOf returns what a stored type says.
func ByHandOf(storedType string) ByHand {
	rest, _ := cutBounds(storedType)
	_, byHand := cutByHand(rest)
	return byHand
}

// WithByHand returns a type with this in place of what it said, unless that might not fit with all marks.
func WithByHand(storedType string, byHand ByHand) string {
	rest, _ := cutBounds(storedType)
	bounds := storedType[len(rest):]
	rest, _ = cutByHand(rest)
	if with := rest + byHandMarks[byHand] + bounds; fitsWithMarks(with) {
		return with
	}
	return rest + bounds
}

func cutByHand(t string) (rest string, _ ByHand) {
	if !strings.Contains(t, byHandStart) {
		return t, ByHand{}
	}
	for byHand, mark := range byHandMarks {
		if rest, marked := strings.CutSuffix(t, mark); marked {
			return rest, byHand
		}
	}
	return t, ByHand{}
}
