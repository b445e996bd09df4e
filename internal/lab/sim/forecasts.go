package sim

import (
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/scenario"
)

// playForecasts tells devices who their crews are, and where they are going. One that is down is not told.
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
	clock := d.clock(d.sim.Now())
	err := d.node.NameCrew(clock, d.sim.Scenario.CrewOf(f.Device))
	if err == nil {
		_, err = d.node.Expect(clock, core.Selection{Near: f.Place(), WithinM: f.WithinM}, f.Lasts)
	}
	if err != nil {
		counter = "forecasts_refused"
	}
	d.sim.counters[counter]++
	d.wake = 0
}
