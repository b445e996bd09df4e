package blackbox

const (
	// For every 64 devices. A lost disk costs about 3 MB of air, so more would outrun the channel.
	faultEvery    = 4 * second
	diskLossEvery = 30 * second

	episodeTime = 45 * second // the longest episode
	awayM       = 3000
	day         = 86_400 // seconds
)

// An episode strikes one device at a time, with writes aimed at its edges.
type episode func(p *plan, device int, at Millis)

func (p *plan) addEpisodes() {
	// Disk losses choose first, so that a short run has every kind.
	booked := make([][]span, len(p.Tracks))
	book := func(at Millis) (int, bool) {
		wanted := span{at - 3*second, at + episodeTime + 3*second}
		for _, device := range p.random.Perm(len(p.Tracks)) {
			if !overlaps(booked[device], wanted) {
				booked[device] = append(booked[device], wanted)
				return device, true
			}
		}
		return 0, false
	}
	fork := func(skew int64) episode {
		return func(p *plan, device int, at Millis) {
			if mate, ok := book(at); ok {
				p.fork(device, mate, at, skew)
			}
		}
	}
	play := func(every Millis, episodes ...episode) {
		every = every * 64 / Millis(len(p.Tracks))
		for turn, at := 0, p.loadAt+10*second; at+episodeTime < p.stop; turn, at = turn+1, at+every {
			start := at + p.between(0, second)
			if device, ok := book(start); ok {
				episodes[turn%len(episodes)](p, device, start)
			}
		}
	}
	play(diskLossEvery, fork(-day), (*plan).wipe, fork(0), (*plan).wipe)
	play(faultEvery, (*plan).kill, (*plan).rollback, (*plan).mute, (*plan).pause, (*plan).startAlone, (*plan).skew)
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

// fork has a wiped owner write with only a mate that missed its last save. With a slow clock the new
// save gets the lower number.
func (p *plan) fork(owner, mate int, at Millis, skew int64) {
	item := p.newItem(owner, "fork/", 600)
	wipe, back := at+14*second, at+43*second
	p.Forks = append(p.Forks, Fork{Item: item, CutAt: at, WipeAt: wipe, BackAt: back})
	p.fault(at, mate, "mute")
	p.write(at-8*second, item, maxBodyBytes)
	p.write(at+3*second, item, maxBodyBytes)
	p.write(at+8*second, item, maxBodyBytes)
	p.fault(wipe, owner, "kill", "wipe")
	p.setClock(wipe+second, owner, skew)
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
