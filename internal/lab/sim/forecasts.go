package sim

import (
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/scenario"
)

// playForecasts tells devices where their groups are going. One that is down is not told.
func (s *Sim) playForecasts() {
	for ; len(s.forecasts) > 0 && s.forecasts[0].At <= s.Now(); s.forecasts = s.forecasts[1:] {
		if d := s.devices[s.forecasts[0].Device]; d.node != nil && !d.paused {
			d.expect(s.forecasts[0])
			s.handleFailure(d)
		}
	}
}

func (d *device) expect(f scenario.Forecast) {
	defer d.catch()
	counter := "forecasts_given"
	if _, err := d.node.Expect(d.clock(d.sim.Now()), core.Selection{Near: f.Place(), WithinM: f.WithinM}, f.Lasts); err != nil {
		counter = "forecasts_refused"
	}
	d.sim.counters[counter]++
	d.wake = 0
}
