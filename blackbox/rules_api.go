package blackbox

import (
	"net/http"
	"slices"
	"strings"
)

const (
	answerLag   = 2 * second // for the machine, beyond a request's wait
	listenAlone = 2 * second // how long a starting device listens for neighbours
)

var (
	readReasons  = []string{"no-holder", "channel-busy", "only-older", "unknown-item", "catching-up", "no-room"}
	writeReasons = []string{"alone", "no-room", "channel-busy", "catching-up", "no-time"} // and "twin", but no run has twins
	openReasons  = []string{"alone", "no-room", "channel-busy", "catching-up", "no-time", "in-progress", "superseded", "order-unknown"}
	writeStatus  = []int{200, 201, 202, 403, 404, 409, 412, 413, 422, 428, 429, 504}
)

// checkForm: an answer is one of the documented ones.
func (c *checker) checkForm(x *Exchange) {
	if x.Status == noAnswer {
		return
	}
	var documented bool
	switch unavailable := x.Status == http.StatusServiceUnavailable; {
	case x.Kind == kindWrite && unavailable:
		documented = x.Error == "not saved" && slices.Contains(writeReasons, x.Reason)
	case x.Kind == kindWrite && x.unconfirmed():
		documented = x.Error == "unconfirmed" && x.Version == 0 && slices.Contains(openReasons, x.Reason)
	case x.Kind == kindWrite:
		documented = slices.Contains(writeStatus, x.Status) && x.saved() == (x.Version > 0) && x.Error != "unconfirmed"
	case x.Kind == kindRead || x.Kind == kindSurvey:
		documented = x.servedVersion() && x.Version > 0 ||
			unavailable && (x.Method == http.MethodHead || x.Error == "unreachable in this island" && slices.Contains(readReasons, x.Reason))
	default:
		documented = x.Status == http.StatusOK || x.Kind == kindNoMatch && x.Status == http.StatusNotFound
	}
	c.hold("malformed", documented && x.Malformed == "", x, x.Malformed)

	switch {
	case x.Kind == kindCopies:
		c.hold("over-budget", x.UsedBytes <= c.BudgetBytes, x, "uses", x.UsedBytes)
	case x.Kind == kindReset:
		c.hold("no-reset", x.Reason == "reset", x)
	case x.Kind == kindKeep && x.Method == http.MethodGet && !c.lostDisk(x.Device, 0, x.End):
		c.holdUnless("not-kept", x.Unheld == 0, x.Unheld != noKeep && x.Unheld <= c.notesLostForGood(x.Device), x, "lacks", x.Unheld)
	case x.Kind == kindStranger:
		c.hold("keep-astray", x.Unheld == noKeep, x, "follows a crew that it is not in")
	case x.Kind == kindReady:
		c.hold("empty-success", !x.Ready, x)
	case x.Kind == kindNoMatch:
		c.hold("empty-success", x.Reason == "no-match", x)
	}
}

// checkListedBytes: the copies that a poll lists fit in the budget, whatever used_bytes says.
func (c *checker) checkListedBytes() {
	for device := range c.Devices {
		for x, listed := range c.listings(device) {
			var bytes int64
			for _, e := range listed {
				if c.Items[e.Item].Owner != device {
					bytes += int64(e.Bytes)
				}
			}
			c.hold("over-budget", bytes <= c.BudgetBytes, x, "lists", bytes, "bytes of others' bodies")
		}
	}
}

// checkPresence: a running device answers, and in time. One that started alone answers only reads with a floor.
func (c *checker) checkPresence(x *Exchange) {
	during := span{x.Sent, x.End}
	if c.running(x.Device, during) {
		c.hold("no-answer", x.Status != noAnswer, x)
		if x.Item != noItem {
			c.hold("overdue", x.End-x.Sent <= x.Wait+answerLag, x)
		}
	}
	session := c.session(x.Device, x.Sent)
	if x.Kind != kindRead || x.Status == noAnswer || session == 0 {
		return
	}
	if l := c.lives[x.Device]; c.alone(x.Device, span{l.starts[session-1], x.End}) {
		if x.NoFloor {
			c.hold("unlevelled-answer", !x.servedVersion(), x)
		} else if x.Sent > l.off[session-1].to+listenAlone+answerLag {
			c.hold("floor-refused", x.Reason != "catching-up", x)
		}
	}
}

// checkWatches: a listing and the events from its cursor add up to a later listing.
func (c *checker) checkWatches() {
	for _, w := range c.Watches {
		if !c.running(w.Device, span{w.From, w.To}) {
			continue
		}
		told, deleted := map[int]int64{}, map[int]bool{}
		for _, e := range slices.Concat(w.Before, w.Events) {
			told[e.Item], deleted[e.Item] = max(told[e.Item], e.Version), deleted[e.Item] || e.Deleted
		}
		listed := map[int]bool{}
		for _, e := range w.After {
			listed[e.Item] = true
			c.hold("watch-gap", told[e.Item] >= e.Version, "device", w.Device, "from", w.From, "ms never told of", e)
		}
		for _, e := range w.Before {
			c.hold("watch-gap", listed[e.Item] || deleted[e.Item], "device", w.Device, "from", w.From, "ms dropped", e)
		}
	}
}

// notesLostForGood counts the notes that a device lists at the end, but cannot keep: no disk has a file of the listed version,
// and the loss of the top one is excused. That may be an edit or deletion which erased the listed one, unheard by this device.
func (c *checker) notesLostForGood(device int) (lost int) {
	for _, x := range c.catalogs {
		if x.Device != device {
			continue
		}
		for s, listed := range c.listedIn(x) {
			if strings.HasPrefix(s.Name, notesPrefix) && listed != 0 && s.top != nil && c.mayBeLost(s, s.top) &&
				!c.onAnyDisk(s, listed) && !c.onAnyDisk(s, s.top.number) {
				lost++
			}
		}
	}
	return lost
}
