package blackbox

import (
	"fmt"
	"net/http"
	"slices"
)

const (
	smallBytes  = 20_000  // a tenth of a second of the channel, which carries 205 KB/s
	largeBytes  = 100_000 // as in the lab's reports
	fewestCases = 10      // a share of fewer writes says nothing
)

// savedFloors are the least shares of writes that must be saved within their 5 s.
//
// The plans lose about 3 MB every 25 s. Those repairs have a deadline, so they may take 59% of a channel even if all fall in
// one place. The rest carries the largest body within a wait, so no size may fall below 40%. All small writes together need
// about 6% of a channel, so the air excuses none: a tenth is left for those that the plans aim at starts, and for neighbours
// that fail in mid-write. Seven writes in ten are small, which makes 75% of all.
var savedFloors = []struct {
	rule, class string
	percent     int
	has         func(x *Exchange) bool
}{
	{"few-saved", "all", 75, func(*Exchange) bool { return true }},
	{"class-starved", "small", 90, func(x *Exchange) bool { return x.Content.Bytes <= smallBytes }},
	{"class-starved", "middling", 40, func(x *Exchange) bool { return smallBytes < x.Content.Bytes && x.Content.Bytes < largeBytes }},
	{"class-starved", "large", 40, func(x *Exchange) bool { return x.Content.Bytes >= largeBytes }},
	// Cheap edits of large bodies must not hide those that have to cross whole.
	{"class-starved", "large and new", 40, func(x *Exchange) bool { return x.Content.Bytes >= largeBytes && !x.Patch }},
}

// checkSavedShares: refusing is no way to keep the promises.
func (c *checker) checkSavedShares() {
	var due []*Exchange
	for _, s := range c.stories {
		for _, w := range s.writes {
			if c.deservesSaving(w.tries[0]) {
				due = append(due, w.tries[0])
			}
		}
	}
	for _, floor := range savedFloors {
		all, saved, failures := 0, 0, map[string]int{}
		for _, x := range due {
			if !floor.has(x) {
				continue
			}
			if all++; x.saved() {
				saved++
			} else {
				failures[sentence([]any{x.Status, x.Reason})]++
			}
		}
		if all < fewestCases {
			continue
		}
		share := fmt.Sprintf("%s: %d%% saved, %d of %d, against a floor of %d%%; the rest: %v", floor.class, 100*saved/all, saved, all, floor.percent, failures)
		c.hold(floor.rule, 100*saved >= floor.percent*all, share)
		c.verdict[floor.rule].Shares = append(c.verdict[floor.rule].Shares, share)
	}
}

// deservesSaving reports whether a first try was a sound write with the usual wait, whose owner ran and had a good link
// throughout it. checkStatuses judges the answers that blame the request.
func (c *checker) deservesSaving(x *Exchange) bool {
	blamed := slices.Contains([]int{http.StatusNotFound, http.StatusConflict, http.StatusPreconditionFailed}, x.Status)
	return x.Kind == kindWrite && x.Wait == defaultWait && x.WantRefusal == 0 && !blamed &&
		c.throughout(span{x.Sent, x.Sent + x.Wait}, func(island []int16) bool { return hasCompany(island, x.Device) })
}

// ampleWait is time enough for a neighbour to answer, even if the first request waits for the air and is lost.
const ampleWait = 2 * second

// checkHaste: a write is refused for lack of time only if its wait was short, or was spent on another write or a fault.
func (c *checker) checkHaste(s *story) {
	for _, w := range s.writes {
		for _, x := range w.tries {
			if x.Reason == "no-time" {
				c.hold("falsely-hurried", x.Wait < ampleWait || !c.running(x.Device, span{x.Sent - listenAlone, x.End}) || s.mayWaitForAnother(w, x), x)
			}
		}
	}
}
