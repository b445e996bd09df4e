package blackbox

import (
	"net/http"
	"slices"
	"time"
)

// Drill is a short plan for two crews that stand together. It stages what the seeded plans meet seldom or never.
func Drill(binary, folder string) Config {
	return Config{Binary: binary, Folder: folder, Crews: 2, Seed: 1, Load: 95 * time.Second, BudgetBytes: 10_000_000, drill: true}
}

// How a write's repeats are dated, as the remainder of its number that author.date goes by.
const (
	datedByKey = iota
	undated
	datedByHeader
	datings = 4
)

func (p *plan) addDrill() {
	for _, track := range p.Tracks {
		for i := range track {
			track[i].X, track[i].Y = track[len(track)-1].X, track[len(track)-1].Y
		}
	}
	p.forget(15, 14, 19*second, "wipe", Waypoint{X: awayM}, Waypoint{X: awayM + 20})
	p.forget(12, 13, 40*second, "rollback", Waypoint{Y: awayM}, Waypoint{X: 20, Y: awayM})
	// The mate has a good link to the crowd and to the owner, which no frame of the crowd reaches.
	p.forget(3, 2, 61*second, "wipe", Waypoint{X: 265, Y: 15}, Waypoint{X: 170, Y: 15})
	p.keepPlaces(3, 56*second, 85*second)
	p.unsetClock(5, 30*second)
	p.keepPlaces(6, 12*second, 18*second, 30*second, 36*second, 42*second)
	p.fault(24*second, 6, "kill")
	p.fault(26*second, 6, "start")
	p.goAsCrew(15*second, 8, 9, 10)
	p.selectNothing(1, 20*second)
	for i, wait := range []Millis{0, 1, 10, 20, 40, 0, 1, 10, 20, 40} {
		p.write(Millis(30+5*i)*second, p.newItem(1, "hurried/", 300), 300).request.Wait = wait
	}
}

// script plans a write that is repeated at the given times and no others.
func (p *plan) script(at Millis, item, dating int, repeats ...Millis) *step {
	s := p.write(at, item, maxBodyBytes)
	s.request.Write = (1_000_000+s.request.Write)*datings + dating
	s.scripted, s.repeats = true, repeats
	return s
}

// forget has an owner edit over four writes, lose them with its disk, and get their repeats where it hears only a mate that
// missed them. Both are muted until their turn, so that they get no backups of an earlier turn.
func (p *plan) forget(owner, mate int, at Millis, loss string, ownerGoes, mateGoes Waypoint) {
	lost, back := at+12*second, at+40*second
	p.fault(p.loadAt, mate, "mute")
	p.fault(p.loadAt, owner, "mute")
	p.fault(at-9*second, owner, "unmute")
	p.fault(at-2*second, owner, "kill", "snapshot")
	p.fault(at, owner, "start")
	for _, kind := range []struct {
		method string
		dating int
	}{{http.MethodPut, undated}, {http.MethodDelete, undated}, {http.MethodPut, datedByHeader}, {http.MethodPut, datedByKey}} {
		item := p.newItem(owner, "repeated/", 600)
		p.script(at-5*second, item, datedByHeader)
		p.script(at+4*second, item, kind.dating, lost+7*second, lost+18*second).request.Method = kind.method
		p.script(at+8*second, item, datedByHeader)
		for when := lost + 5*second; when < p.AuditAt; when += 2 * second {
			p.read(when, -1, owner, item).Wait = 0
		}
	}
	// A new write that comes while the owner is catching up must not pass a later edit either, once it has been refused.
	item := p.newItem(owner, "early/", 600)
	p.script(at+8*second, item, datedByHeader)
	p.script(lost+5500, item, undated, lost+25*second).request.Wait = second
	p.script(lost+19*second, item, datedByHeader)
	p.fault(lost, owner, "kill", loss)
	for s := lost/second + 1; s <= back/second; s++ {
		ownerGoes.S, mateGoes.S = float64(s), float64(s)
		p.Tracks[owner][s], p.Tracks[mate][s] = ownerGoes, mateGoes
	}
	p.fault(lost+4*second, owner, "start")
	p.fault(lost+4*second, mate, "unmute")
}

// unsetClock has a device start alone with its clock a year behind, and follows the ages that it gives from then on.
func (p *plan) unsetClock(device int, at Millis) {
	items := []int{p.newItem(device, "aged/", 300), p.newItem(0, "aged/", 300)}
	for _, item := range items {
		p.script(at-18*second, item, datedByHeader)
		p.read(at-10*second, -1, device, item)
	}
	p.fault(at, device, "kill", "mute")
	p.setClock(at+3*second, device, -365*day)
	p.fault(at+12*second, device, "start")
	p.fault(at+30*second, device, "unmute")
	for when := at + 13*second; when < p.AuditAt; when += second {
		p.read(when, -1, device, pick(p.random, items...))
	}
}

// keepPlaces writes an item at the given times, and reads each version elsewhere. Only the first write names a place,
// and the fourth removes it.
func (p *plan) keepPlaces(owner int, times ...Millis) {
	item := p.newItem(owner, "placed/", 300)
	for i, at := range times {
		x := &p.script(at, item, datedByHeader).request
		x.KeepsPlace, x.DropsPlace = i != 0 && i != 3, i == 3
		p.read(at+4*second, -1, 0, item)
		p.read(at+4*second, -1, owner, item)
	}
}

// goAsCrew has some devices go as a crew that keeps the notes. The last is off when they are told.
func (p *plan) goAsCrew(at Millis, members ...int) {
	p.crew = members
	p.fault(at-2*second, members[len(members)-1], "kill")
	p.fault(at+20*second, members[len(members)-1], "start")
	p.steps = append(p.steps, step{at: at, act: func(c *client) { c.goAsCrew(members) }})
}

func (p *plan) selectNothing(device int, at Millis) {
	p.steps = append(p.steps, step{at: at, act: func(c *client) { c.selectNothing(device) }})
}

func (c *client) goAsCrew(members []int) {
	path := "/v1/crew?member=me"
	for _, member := range members[1:] {
		path += "&member=" + c.record.Devices[member]
	}
	for _, path := range []string{path, "/v1/keep?group=true&prefix=" + notesPrefix} {
		x := inquiry(kindCrew, members[0])
		x.Method = http.MethodPut
		c.ask(x, path, new(any))
	}
}

// askCrew asks every device for the crew's keep, which only the members may have.
func (c *client) askCrew(members []int) {
	c.eachDevice(func(device int) {
		if x := c.keep(device, http.MethodGet); !slices.Contains(members, device) {
			x.Kind = kindStranger
		}
	})
}

func (c *client) selectNothing(device int) {
	const selection = "?owner=me&prefix=nothing/"
	var reply struct{ Ready bool }
	x := inquiry(kindReady, device)
	c.ask(x, "/v1/ready"+selection, &reply)
	x.Ready = reply.Ready
	for path, method := range map[string]string{"/v1/keep": http.MethodPut, "/v1/next": http.MethodPut, "/v1/export": http.MethodGet} {
		x := inquiry(kindNoMatch, device)
		x.Method = method
		c.send(x, path+selection, http.Header{}, nil)
	}
}
