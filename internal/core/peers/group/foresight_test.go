package group_test

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
)

// goodReach is the share of the radio's range within which a link is good.
const goodReach = 0.7

// share counts the trials that came out true.
type share struct{ hits, trials float64 }

func (s *share) add(hit bool) {
	if s.trials++; hit {
		s.hits++
	}
}

func (s share) percent() float64 { return 100 * s.hits / s.trials }

// foresight compares, among pairs that have a good link now, how often members
// and others still have one after some time.
type foresight struct{ members, others share }

func (f *foresight) sample(d *district, horizon time.Duration) {
	now := d.air.Now()
	for i, dev := range d.devices {
		for _, l := range dev.links.Neighbours() {
			j, tally := d.numberOf[l.ID], &f.others
			if dev.group.Contains(l.ID) {
				tally = &f.members
			} else if d.reach(i, j, now) >= goodReach {
				continue
			}
			tally.add(d.reach(i, j, now+horizon) < goodReach)
		}
	}
}

// BenchmarkForesight reports the percentage of members, and of other neighbours
// with a good link, that have a good link 1 and 5 minutes later, with the mean
// size of a group and the changes for each device in 10 minutes. Run it with -benchtime 1x.
func BenchmarkForesight(b *testing.B) {
	const settled, sampleEvery = 2 * time.Minute, 30 * time.Second
	for _, name := range []string{"harbor", "waypoint"} {
		s, err := scenario.Load(name)
		if err != nil {
			b.Fatal(err)
		}
		for _, fix := range []string{"fix", "no-fix"} {
			if fix == "no-fix" {
				s.Radio.PositionErrorM = -1
			}
			b.Run(name+"/"+fix, func(b *testing.B) {
				d := newDistrict(s.Radio, s.Movement, s.Seed)
				d.runUntil(settled)
				early, deviceSamples := d.changes(), 0.0
				var one, five foresight
				for d.air.Now()+5*time.Minute < s.Duration() {
					d.runUntil(d.air.Now() + sampleEvery)
					one.sample(d, time.Minute)
					five.sample(d, 5*time.Minute)
					deviceSamples += float64(len(d.devices))
				}
				b.ReportMetric(one.members.percent(), "members-1min")
				b.ReportMetric(five.members.percent(), "members-5min")
				b.ReportMetric(one.others.percent(), "others-1min")
				b.ReportMetric(five.others.percent(), "others-5min")
				b.ReportMetric(1+one.members.trials/deviceSamples, "size")
				b.ReportMetric(float64(d.changes()-early)/float64(len(d.devices))*10/(d.air.Now()-settled).Minutes(), "changes")
				b.ReportMetric(float64(d.beaconBytes)/float64(d.beacons), "bytes/beacon")
			})
		}
	}
}
