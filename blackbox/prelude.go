package blackbox

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
)

const (
	preludeBytesPerS = 80_000 // what a crew writes, which is about a third of its channel
	preludePause     = second / 10
	preludeGridM     = 10
	preludeApartM    = 1000
	meetingTime      = 120 * second // in which the crews stand where the load begins, and learn of each other's items
)

// writeItemsFirst puts a prelude before a finished plan, which is otherwise left as it is. The district begins empty,
// and each crew writes its items on a channel of its own. So they have the holders that the product gives them.
func (p *plan) writeItemsFirst(folder string) error {
	type first struct {
		at   Millis
		item int
	}
	var firsts []first
	ends := slices.Repeat([]Millis{p.loadAt}, len(p.Tracks)/devicesPerCrew)
	for _, number := range p.random.Perm(len(p.Items)) {
		if item := &p.Items[number]; item.Exists {
			item.Exists = false
			crew := item.Owner / devicesPerCrew
			firsts = append(firsts, first{ends[crew], number})
			ends[crew] += preludePause + Millis(item.Bytes)*second/preludeBytesPerS
		}
	}
	apartUntil := (slices.Max(ends) + 2*defaultWait) / second * second
	p.postpone(apartUntil + gatherTime + meetingTime)
	for _, f := range firsts {
		p.write(f.at, f.item, maxBodyBytes).scripted = true
	}
	for device, track := range p.Tracks {
		member := device % devicesPerCrew
		x, y := float64(device/devicesPerCrew*preludeApartM+member%4*preludeGridM), float64(-awayM+member/4*preludeGridM)
		prelude := []Waypoint{{0, x, y}, {float64(apartUntil / second), x, y}, {float64((apartUntil + gatherTime) / second), track[0].X, track[0].Y}}
		p.Tracks[device] = append(prelude, track...)
	}
	path := filepath.Join(folder, "items.csv")
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path, bytes.ReplaceAll(text, []byte(",true\n"), []byte(",false\n")), 0o644); err != nil {
		return err
	}
	return p.endAtAudit(folder)
}

// postpone moves the load, the faults and the movement later by whole seconds.
func (p *plan) postpone(by Millis) {
	p.stop, p.CalmAt, p.AuditAt = p.stop+by, p.CalmAt+by, p.AuditAt+by
	for i := range p.steps {
		p.steps[i].at += by
	}
	for i := range p.Faults {
		p.Faults[i].At += by
	}
	for i, f := range p.Forks {
		p.Forks[i] = Fork{Item: f.Item, CutAt: f.CutAt + by, WipeAt: f.WipeAt + by, BackAt: f.BackAt + by}
	}
	for _, track := range p.Tracks {
		for i := range track {
			track[i].S += float64(by / second)
		}
	}
}
