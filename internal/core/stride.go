package core

// stepsBetweenPauses take well under a millisecond.
const stepsBetweenPauses = 256

// stride counts the steps of a walk over the catalog, and offers its caller a pause now and then. A nil one never does.
//
// The node may be used during a pause. So a walk keeps to the index that it began with, and trusts nothing else across a step.
type stride struct {
	pause func()
	steps int
}

func (s *stride) step() {
	if s == nil || s.pause == nil {
		return
	}
	if s.steps++; s.steps%stepsBetweenPauses == 0 {
		s.pause()
	}
}
