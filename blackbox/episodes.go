package blackbox

import (
	"cmp"
	"math"
	"slices"
)

const (
	// For every 64 paced devices. A lost disk costs about 3 MB of air, so more would outrun the channel.
	faultEvery    = 4 * second
	diskLossEvery = 25 * second
	blackoutEvery = 90 * second

	episodeTime = 45 * second // the longest episode
	repairTime  = 85 * second // from a wipe until its device has been back for over 60 s
	awayM       = 3000
	day         = 86_400 // seconds
)

// An episode strikes one device at a time, with writes aimed at its edges.
type episode func(p *plan, device int, at Millis)

func (p *plan) addEpisodes() {
	p.booked = make([][]span, len(p.Tracks))
	play := func(every Millis, episodes ...episode) {
		every = every * baseDevices / Millis(p.paced)
		for turn, at := 0, p.loadAt+10*second; at+episodeTime < p.stop; turn, at = turn+1, at+every {
			start := at + p.between(0, second)
			if device, ok := p.bookAny(start); ok {
				episodes[turn%len(episodes)](p, device, start)
			}
		}
	}
	// The rarer kinds book their devices first, so that a short run has them all.
	play(diskLossEvery, (*plan).wipeTwo, fork("wipe", -day), fork("rollback", -day), (*plan).wipe, fork("wipe", 0))
	play(blackoutEvery, (*plan).blackout)
	play(faultEvery, (*plan).kill, (*plan).rollback, (*plan).mute, (*plan).pause, (*plan).startAlone, (*plan).skew)
}

// book reserves a device for one episode, if it has no other then.
func (p *plan) book(device int, at Millis) bool {
	wanted := span{at - 3*second, at + episodeTime + 3*second}
	if overlaps(p.booked[device], wanted) {
		return false
	}
	p.booked[device] = append(p.booked[device], wanted)
	return true
}

func (p *plan) bookAny(at Millis) (device int, ok bool) {
	for _, device := range p.random.Perm(len(p.Tracks)) {
		if p.book(device, at) {
			return device, true
		}
	}
	return 0, false
}

// byDistance lists the other devices, nearest first.
func (p *plan) byDistance(device int, at Millis) []int {
	here := placeAt(p.Tracks[device], at)
	distance := func(other int) float64 {
		there := placeAt(p.Tracks[other], at)
		return math.Hypot(here.X-there.X, here.Y-there.Y)
	}
	others := slices.DeleteFunc(p.random.Perm(len(p.Tracks)), func(other int) bool { return other == device })
	slices.SortFunc(others, func(a, b int) int { return cmp.Compare(distance(a), distance(b)) })
	return others
}

func (p *plan) fault(at Millis, device int, kinds ...string) {
	for _, kind := range kinds {
		p.Faults = append(p.Faults, Fault{At: at, Kind: kind, Device: device})
	}
}

func (p *plan) setClock(at Millis, device int, seconds int64) {
	p.Faults = append(p.Faults, Fault{at, "skew", device, seconds})
}

// writeInto has writes under way when a fault strikes.
func (p *plan) writeInto(at Millis, device int) {
	for _, note := range p.notes[device] {
		p.write(at-p.between(0, 300), note, maxBodyBytes)
	}
}

// useAfter writes and reads a device's notes from the moment that it is back.
func (p *plan) useAfter(at Millis, device int) {
	p.write(at+p.between(200, 3*second), p.notes[device][0], maxBodyBytes)
	for delay := Millis(100); delay < 8*second; delay += 400 {
		x := p.read(at+delay, -1, device, pick(p.random, p.notes[device]...))
		x.NoFloor = p.chance(0.5)
	}
}

func (p *plan) kill(device int, at Millis) {
	back := at + p.between(3*second, 30*second)
	if len(p.keepers) < 2 {
		p.keepers = append(p.keepers, device)
	}
	p.writeInto(at, device)
	p.fault(at, device, "kill")
	p.fault(back, device, "start")
	p.useAfter(back, device)
}

func (p *plan) pause(device int, at Millis) {
	back := at + p.between(3*second, 30*second)
	p.writeInto(at, device)
	p.fault(at, device, "pause")
	p.fault(back, device, "resume")
	p.useAfter(back, device)
}

func (p *plan) mute(device int, at Millis) {
	back := at + p.between(15*second, 40*second)
	p.writeInto(at, device)
	p.fault(at, device, "mute")
	p.write(at+p.between(2*second, 9*second), p.notes[device][0], maxBodyBytes)
	p.write(at+5*second, p.newItem(device, "queued/", 500), 500).request.Queue = true
	p.fault(back, device, "unmute")
	p.useAfter(back, device)
}

func (p *plan) startAlone(device int, at Millis) {
	p.writeInto(at, device)
	p.fault(at, device, "kill", "mute")
	p.fault(at+4*second, device, "start")
	p.useAfter(at+4*second, device)
	p.useAfter(at+12*second, device)
	p.fault(at+25*second, device, "unmute")
}

// skew changes a clock only while its device runs, which must not bend any age.
func (p *plan) skew(device int, at Millis) {
	p.setClock(at, device, pick[int64](p.random, -365*day, -day, -30, 30, day, 365*day))
	p.useAfter(at, device)
	p.setClock(at+p.between(10*second, 30*second), device, 0)
	p.useAfter(at+31*second, device)
}

func (p *plan) wipe(device int, at Millis) {
	back := at + p.between(4*second, 20*second)
	p.write(at-2*second, p.notes[device][1], maxBodyBytes)
	p.write(at-p.between(0, 300), p.notes[device][0], maxBodyBytes)
	p.fault(at, device, "kill", "wipe")
	p.setClock(at+second, device, pick[int64](p.random, 0, -day))
	p.fault(back, device, "start")
	p.useAfter(back, device)
	p.setClock(back+15*second, device, 0)
}

// wipeTwo wipes an owner and, once the repair is due, the device that had its first backups.
func (p *plan) wipeTwo(device int, at Millis) {
	p.wipe(device, at)
	p.book(device, at+episodeTime+7*second)
	if backup := p.byDistance(device, 0)[0]; at+repairTime+episodeTime < p.stop && p.book(backup, at+repairTime) {
		p.wipe(backup, at+repairTime)
	}
}

// blackout kills a writer together with the devices that are likely to have its backups.
func (p *plan) blackout(device int, at Millis) {
	p.kill(device, at)
	for _, other := range p.byDistance(device, at)[:devicesPerCrew/2] {
		if p.book(other, at) {
			p.kill(other, at)
		}
	}
}

func (p *plan) rollback(device int, at Millis) {
	p.writeInto(at, device)
	p.fault(at, device, "kill", "snapshot")
	p.fault(at+3*second, device, "start")
	p.useAfter(at+5*second, device)
	p.write(at+14*second, p.notes[device][1], maxBodyBytes)
	p.fault(at+22*second, device, "kill", "rollback")
	p.fault(at+26*second, device, "start")
	p.useAfter(at+26*second, device)
}

// fork has an owner lose its last saves, and then write with only a mate that missed them. With a slow
// clock the new save gets the lower number.
func fork(loss string, skew int64) episode {
	return func(p *plan, owner int, at Millis) {
		if mate, ok := p.bookAny(at); ok {
			p.fork(owner, mate, at, loss, skew)
		}
	}
}

func (p *plan) fork(owner, mate int, at Millis, loss string, skew int64) {
	item := p.newItem(owner, "fork/", 600)
	wipe, back := at+14*second, at+43*second
	p.Forks = append(p.Forks, Fork{Item: item, CutAt: at, WipeAt: wipe, BackAt: back})
	p.fault(at, mate, "mute")
	p.write(at-8*second, item, maxBodyBytes)
	p.fault(at-2*second, owner, "kill", "snapshot")
	p.fault(at+second, owner, "start")
	p.write(at+6*second, item, maxBodyBytes)
	p.write(at+10*second, item, maxBodyBytes)
	p.fault(wipe, owner, "kill", loss)
	p.setClock(wipe+9*second, owner, skew)
	for side, device := range []int{owner, mate} {
		for s := wipe/second + 1; s <= back/second; s++ {
			p.Tracks[device][s].X, p.Tracks[device][s].Y = float64(awayM+side*20), float64(awayM+len(p.Forks)%16*500)
		}
	}
	p.fault(wipe+4*second, owner, "start")
	p.fault(wipe+4*second, mate, "unmute")
	p.write(wipe+14*second, item, maxBodyBytes)
	p.write(wipe+20*second, item, maxBodyBytes)
	p.setClock(back, owner, 0)
}
