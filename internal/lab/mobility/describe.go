package mobility

import (
	"context"
	"fmt"
	"io"
	"math"
	"time"
)

// maxSamples bounds the positions that Describe looks at; a longer trace gets a longer step.
const maxSamples = 1_500_000

// Description is what a trace means for a radio network.
type Description struct {
	Format   string   `json:"format"`
	Devices  int      `json:"devices"`
	Seconds  float64  `json:"seconds"`
	WidthM   float64  `json:"width_m"`
	HeightM  float64  `json:"height_m"`
	Names    []string `json:"ids"`
	Notes    []string `json:"notes"`
	Warnings []string `json:"warnings,omitempty"`

	LinkM float64 `json:"link_m"` // two devices are linked while nearer than this
	StepS int     `json:"step_s"`

	Speed      float64   `json:"speed_m_s"`
	Neighbours float64   `json:"neighbours"`
	Links      Durations `json:"link_duration_s"`
	// RelativeSpeed is the mean over linked pairs of the speed at which one moves as seen from the other.
	RelativeSpeed float64 `json:"relative_speed_m_s"`
	// SpatialDependence is the mean over linked, moving pairs of the cosine between
	// their headings times the ratio of their speeds: 1 in step, 0 unrelated.
	SpatialDependence float64 `json:"spatial_dependence"`
	Islands           []int   `json:"islands"` // one count for each step
}

// Durations sums up how long links last, counting those that the trace's ends cut short.
type Durations struct {
	Count  int     `json:"count"`
	Mean   float64 `json:"mean"`
	P10    int     `json:"p10"`
	Median int     `json:"median"`
	P90    int     `json:"p90"`
}

type mean struct{ sum, count float64 }

func (m *mean) add(v float64)  { m.sum, m.count = m.sum+v, m.count+1 }
func (m *mean) value() float64 { return roundTo(m.sum/max(m.count, 1), 1000) }

// Describe samples the trace, with a link between devices nearer than linkM whose radios are on.
func (t *Trace) Describe(ctx context.Context, linkM float64, progress io.Writer) (*Description, error) {
	n := len(t.Movement)
	low, high := t.Movement.Bounds()
	d := &Description{
		Format: t.Format, Devices: n, Seconds: t.Seconds, WidthM: roundTo(high.X-low.X, 10), HeightM: roundTo(high.Y-low.Y, 10),
		Names: t.Names, Warnings: t.Warnings, Notes: append([]string{}, t.Notes...), LinkM: linkM, StepS: 1 + int(t.Seconds*float64(max(n, 100))/maxSamples),
	}
	var speed, neighbours, relative, dependence mean
	now, later, net := t.Movement.Cursor(), t.Movement.Cursor(), newNetwork(n)
	velocities, speeds, off, switches := make([]Point, n), make([]float64, n), make([]bool, n), t.Switches
	reported := time.Now()
	for second := 0; second == 0 || float64(second) < t.Seconds; second += d.StepS {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if time.Since(reported) > 700*time.Millisecond {
			fmt.Fprintf(progress, "measuring links: %.0f%%\n", 100*float64(second)/t.Seconds)
			reported = time.Now()
		}
		for ; len(switches) > 0 && switches[0].T <= float64(second); switches = switches[1:] {
			off[switches[0].Device] = !switches[0].On
		}
		at := time.Duration(second) * time.Second
		positions := now.Positions(at)
		for i, p := range later.Positions(at + time.Second) {
			velocities[i] = p.Sub(positions[i])
			speeds[i] = p.Distance(positions[i])
			speed.add(speeds[i])
		}
		net.step(positions, off, linkM)
		for i, links := range net.links {
			neighbours.add(2 * float64(len(links))) // each link is listed at one end
			for _, l := range links {
				a, b := velocities[i], velocities[l.peer]
				gap := a.Sub(b)
				relative.add(math.Sqrt(gap.X*gap.X + gap.Y*gap.Y))
				if faster := max(speeds[i], speeds[l.peer]); faster > stillSpeed {
					dependence.add((a.X*b.X + a.Y*b.Y) / (faster * faster))
				}
			}
		}
		d.Islands = append(d.Islands, net.islands(off))
	}
	d.Speed, d.Neighbours, d.RelativeSpeed, d.SpatialDependence = speed.value(), neighbours.value(), relative.value(), dependence.value()
	d.Links = net.durations(d.StepS)
	return d, nil
}

// stillSpeed, in m/s, is rounding noise: a device this slow has no heading.
const stillSpeed = 1e-6
