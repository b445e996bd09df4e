package search

import (
	"time"

	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/scenario"
)

// episode is one thing going wrong with a device at a time, and its end.
type episode func(p *planner, at time.Duration, device int)

var episodes = []episode{
	lasting(scenario.Kill, scenario.Start),
	lasting(scenario.Pause, scenario.Resume),
	lasting(scenario.Mute, scenario.Unmute),
	lasting(scenario.Deafen, scenario.Undeafen),
	lasting(scenario.DiskFull, scenario.DiskOK),
	lasting(scenario.FailSync, scenario.DiskOK),
	(*planner).slowDisk,
	(*planner).powerLoss,
	(*planner).restartLoop,
	(*planner).wipe,
	(*planner).rollback,
	(*planner).forgetAmongStrangers,
	(*planner).wrongClock,
	(*planner).startsIn1970,
	(*planner).spoilFile,
	(*planner).badAir,
}

// drawFaults gives each seed a few kinds of fault rather than a little of all,
// which finds more: one kind often hides what another would show.
func (p *planner) drawFaults() {
	var chosen []episode
	for range 1 + p.IntN(5) {
		chosen = append(chosen, pick(p, episodes...))
	}
	if p.oneIn(10) {
		p.takeOver()
	}
	for range int(p.logUniform(1, 25)) {
		at, device := p.moment(), p.IntN(p.devices)
		if len(p.Writes) > 0 && p.oneIn(2) { // in the middle of a write
			w := pick(p, p.Writes...)
			at = w.At + time.Duration(p.IntN(300))*time.Millisecond
			device = pick(p, device, w.Device)
		}
		if device != p.spare && at < p.Storm {
			pick(p, chosen...)(p, at, device)
		}
	}
	for device := range p.devices {
		// The second start sets off a power failure that was waiting for a stopped device to run.
		p.play(p.Storm, device, scenario.DiskOK, scenario.AirOK, scenario.Unmute, scenario.Undeafen, scenario.Resume, scenario.Start, scenario.Start)
	}
	if p.oneIn(50) {
		p.play(p.Storm, pick(p, 0, p.devices-1), scenario.Kill, scenario.Wipe) // an end of the chain is lost for good
		p.Seconds = int((p.Storm + mourning) / time.Second)
	}
}

// fault adds one. Whatever would come after the storm comes at its end.
func (p *planner) fault(at time.Duration, device int, kind scenario.FaultKind, arg int) {
	p.Faults = append(p.Faults, scenario.Fault{At: min(at, p.Storm), Kind: kind, Device: device, Arg: int64(arg)})
}

func (p *planner) play(at time.Duration, device int, kinds ...scenario.FaultKind) {
	for _, kind := range kinds {
		p.fault(at, device, kind, 0)
	}
}

func (p *planner) awhile() time.Duration { return p.between(100*time.Millisecond, 90*time.Second) }

func lasting(begin, end scenario.FaultKind) episode {
	return func(p *planner, at time.Duration, device int) {
		p.play(at, device, begin)
		p.play(at+p.awhile(), device, end)
	}
}

func (p *planner) slowDisk(at time.Duration, device int) {
	p.fault(at, device, scenario.SlowDisk, int(p.logUniform(20, 5000)))
	p.play(at+p.awhile(), device, scenario.DiskOK)
}

func (p *planner) powerLoss(at time.Duration, device int) {
	p.fault(at, device, scenario.Crash, p.IntN(20))
	p.play(at+p.between(time.Second, 30*time.Second), device, scenario.Start)
}

func (p *planner) restartLoop(at time.Duration, device int) {
	for range 2 + p.IntN(8) {
		p.play(at, device, scenario.Kill, scenario.Start)
		at += p.between(200*time.Millisecond, 5*time.Second)
	}
}

func (p *planner) wipe(at time.Duration, device int) {
	p.play(at, device, scenario.Kill, scenario.Wipe)
	p.comeBack(at, device)
}

func (p *planner) rollback(at time.Duration, device int) {
	p.play(time.Duration(p.Float64()*float64(at)).Truncate(time.Millisecond), device, scenario.Kill, scenario.Snapshot, scenario.Start)
	p.play(at, device, scenario.Kill, scenario.Rollback)
	p.comeBack(at, device)
}

// comeBack starts a device that has lost its disk, perhaps with a wrong clock, and has it write soon.
// Its clients may send earlier writes again, however many came after them.
func (p *planner) comeBack(at time.Duration, device int) {
	if p.oneIn(3) {
		p.wrongClock(at, device)
	}
	at += p.between(100*time.Millisecond, 20*time.Second)
	p.play(at, device, scenario.Start)
	for range p.IntN(3) {
		p.writeOwn(at+p.between(10*time.Millisecond, 10*time.Second), device, device)
	}
	var earlier []int
	for n, w := range p.Writes {
		if w.Device == device && w.At < at {
			earlier = append(earlier, n)
		}
	}
	for range min(p.IntN(4), len(earlier)) {
		n, when := pick(p, earlier...), at+p.between(time.Second, 40*time.Second)
		if p.repeat(n, when); p.oneIn(2) { // over an edit that was made since the loss
			p.write(max(at, when-p.between(time.Second, 10*time.Second)), device, p.Writes[n].Item)
		}
	}
}

// forgetAmongStrangers has an owner lose its disk, and go on where only a device that missed its last writes
// can hear it. New writes and repeats of the forgotten ones then come in any order.
func (p *planner) forgetAmongStrangers(at time.Duration, _ int) {
	n := p.IntN(len(p.Items))
	owner := p.Items[n].Owner
	stranger := (owner + 1 + p.IntN(p.devices-1)) % p.devices
	if owner == p.spare {
		return
	}
	loss := pick(p, scenario.Wipe, scenario.Rollback)
	p.play(at, owner, scenario.Kill, scenario.Snapshot, scenario.Start)
	p.play(at, stranger, scenario.Mute)
	var forgotten []int
	for range int(p.logUniform(1, 8)) {
		if at += time.Second; p.write(at, owner, n) {
			forgotten = append(forgotten, len(p.Writes)-1)
		}
	}
	at += time.Second
	apart := p.between(5*time.Second, time.Minute)
	for device := range p.devices {
		if device != owner && device != stranger {
			p.play(at, device, scenario.Mute)
			p.play(at+apart, device, scenario.Unmute)
		}
	}
	p.play(at, stranger, scenario.Unmute)
	p.play(at, owner, scenario.Kill, loss)
	if p.oneIn(3) {
		p.wrongClock(at, owner)
	}
	p.play(at, owner, scenario.Start)
	for range 1 + p.IntN(5) {
		if at += p.between(500*time.Millisecond, 5*time.Second); len(forgotten) > 0 && p.oneIn(2) {
			p.repeat(pick(p, forgotten...), at)
		} else {
			p.write(at, owner, n)
		}
	}
}

func (p *planner) wrongClock(at time.Duration, device int) {
	p.setClock(at, device, pick[time.Duration](p, 0, -1, -1, 1)*p.between(time.Second, 1000*time.Hour))
}

func (p *planner) setClock(at time.Duration, device int, skew time.Duration) {
	p.Faults = append(p.Faults, scenario.Fault{At: min(at, p.Storm), Kind: scenario.Skew, Device: device, Skew: skew})
}

// startsIn1970 restarts a board that has no real-time clock. It may be told the time while it runs.
func (p *planner) startsIn1970(at time.Duration, device int) {
	for range int(p.logUniform(1, 9)) {
		p.play(at, device, scenario.Kill)
		p.setClock(at, device, time.Unix(0, 0).Sub(district.Wall(at)))
		p.play(at, device, scenario.Start)
		if at += p.between(time.Second, 20*time.Second); !p.oneIn(3) {
			p.setClock(at, device, 0)
		}
		p.writeOwn(at, device, device)
		at += p.between(100*time.Millisecond, 10*time.Second)
	}
}

func (p *planner) spoilFile(at time.Duration, device int) {
	p.fault(at, device, pick(p, scenario.Damage, scenario.Lose), p.IntN(1000))
	if p.oneIn(2) {
		p.play(at+p.awhile(), device, scenario.Kill, scenario.Start)
	}
}

func (p *planner) badAir(at time.Duration, device int) {
	switch kind := pick(p, scenario.Deaf, scenario.Duplicate, scenario.Delay, scenario.Replay); kind {
	case scenario.Deaf:
		p.fault(at, device, kind, (device+1+p.IntN(p.devices-1))%p.devices)
	case scenario.Duplicate:
		p.fault(at, device, kind, 1+p.IntN(100))
	case scenario.Delay:
		p.fault(at, device, kind, int(p.logUniform(20, 1000)))
	default:
		p.fault(at, device, kind, int(p.logUniform(100, 60_000)))
	}
	p.play(at+p.awhile(), device, scenario.AirOK)
}

// takeOver starts a spare with an owner's identity, while the owner is off or
// still running. Before the calm the spare gets its own name back.
func (p *planner) takeOver() {
	owner := pick(p, p.Items...).Owner
	p.spare = (owner + 1 + p.IntN(p.devices-1)) % p.devices
	from := p.moment()
	to := from + p.between(10*time.Second, 2*time.Minute)
	if !p.oneIn(3) {
		p.play(from, owner, scenario.Kill)
		p.play(from+p.awhile(), owner, scenario.Start)
	}
	become := func(at time.Duration, name int) {
		p.play(at, p.spare, scenario.Kill)
		p.fault(at, p.spare, scenario.Become, name)
		p.play(at, p.spare, scenario.Start)
	}
	become(from, owner)
	become(to, p.spare)
	for range 1 + p.IntN(4) {
		p.writeOwn(from+p.between(100*time.Millisecond, to-from), p.spare, owner)
	}
}
