package scenario

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"

	"example.com/cairn/internal/lab/mobility"
)

// itemsPerBlock is the least that a trace's blocks have on average; blocks grow until they do.
const itemsPerBlock = 20

// OnTrace puts the reference workload, scaled to the number of devices, on the
// movement in the files. It also returns every assumption, in words.
func (o Overrides) OnTrace(name string, files ...string) (*Scenario, []string, error) {
	if o.Crews != nil || o.Notice != nil {
		return nil, nil, errors.New("--crews and --notice need the crews of a built-in scenario; a trace has its own devices")
	}
	trace, err := mobility.Read(o.progress(), files...)
	if err != nil {
		return nil, nil, err
	}
	if len(trace.Movement) < 2 {
		return nil, nil, fmt.Errorf("%s: %w; name one file for each device", files[0], errOneDevice)
	}
	assumed := append([]string{fmt.Sprintf("the trace is %s, with %d devices over %.6g s", trace.Format, len(trace.Movement), trace.Seconds)}, trace.Notes...)
	s := &Scenario{Settings: DefaultSettings(name, int(math.Round(trace.Seconds))), Faults: radioFaults(trace)}
	if s.Seconds < 2 {
		s.Seconds = 600
		assumed = append(assumed, "nothing in it moves, so the run's length is a default")
	}
	s.MeasureFromS = s.Seconds / 2
	l := referenceLoad(len(trace.Movement))
	if err := o.shape(&s.Settings, &l); err != nil {
		return nil, nil, err
	}
	g := traceGround(trace.Movement, s.Seconds, max(l.items/itemsPerBlock, 1))
	if err := s.populate(rand.NewPCG(s.Seed, generatorStream), g, l); err != nil {
		return nil, nil, err
	}
	s, err = o.addEvents(s)
	if err != nil {
		return nil, nil, err
	}
	return s, append(assumed, assumptions(s.Settings, g, l)...), nil
}

func assumptions(s Settings, g ground, l load) []string {
	devices, r := len(g.paths), s.Radio
	return []string{
		fmt.Sprintf("the run lasts %d s (--seconds) and is scored from %d s (--measure-from); a device rests where its trace ends", s.Seconds, s.MeasureFromS),
		fmt.Sprintf("%d items (--items): 25%% maps of 60 to 200 KB, 45%% victim records of 10 to 120 KB, 30%% hazard notes of 5 to 30 KB", l.items),
		fmt.Sprintf("items are spread evenly over the %d blocks of %.0f m that devices visit, and each is owned by a visitor of its block", len(g.centres), g.pitch),
		fmt.Sprintf("%.4g reads a second (--read-rate), which is %.3g for each device, at random times", l.reads*l.crews, l.reads*l.crews/float64(devices)),
		fmt.Sprintf("%.0f%% of reads are about the device's block, %.0f%% about a block beside it, the rest about anywhere; the hottest 5%% of items draw about %.0f%%",
			100*ownBlockShare, 100*nextBlockShare, 100*wantedHotShare),
		fmt.Sprintf("%.0f%% of reads are made on the nearest other device that visits the block", 100*borrowShare),
		fmt.Sprintf("%.3g writes a second (--write-rate): %.0f%% create items, up to half of all items; %.0f%% of the others rewrite one, and the rest change 100 to 2,000 bytes",
			(l.edits+l.creates)*l.crews, 100*createsPerCrew/writesPerCrew, 100*rewriteShare),
		fmt.Sprintf("radios carry %d bit/s (--rate) up to %g m (--range) and sense up to %.4g m, with loss %g (--loss) and fade %g (--fade)", r.BitsPerS, r.RangeM, r.SenseRangeM, r.Loss, r.Fade),
		fmt.Sprintf("a position fix is off by %g m (--position-error); a device keeps %g MB of copies (--budget); a read may take %v", r.PositionErrorM, float64(s.CopyBudgetBytes)/1e6, s.ReadDeadline()),
		fmt.Sprintf("the seed is %d (--seed)", s.Seed),
	}
}

type cell struct{ col, row int }

// traceGround makes a block of each grid cell that a device visits, on the
// finest grid that has no more than maxBlocks of them.
func traceGround(m mobility.Movement, seconds, maxBlocks int) ground {
	corner, _ := m.Bounds()
	g := ground{roaming: roaming{paths: m}, pitch: blockPitch}
	blocks, visitors := g.visit(corner, seconds, maxBlocks)
	for blocks == nil {
		g.pitch *= 1.5
		blocks, visitors = g.visit(corner, seconds, maxBlocks)
	}
	g.centres, g.beside = make([]point, len(blocks)), make([][]int, len(blocks))
	for c, b := range blocks {
		g.centres[b] = xy(float64(c.col)+0.5, float64(c.row)+0.5).Scale(g.pitch).Add(corner)
		for _, next := range []cell{{c.col - 1, c.row}, {c.col + 1, c.row}, {c.col, c.row - 1}, {c.col, c.row + 1}} {
			if n, visited := blocks[next]; visited {
				g.beside[b] = append(g.beside[b], n)
			}
		}
		if g.beside[b] == nil {
			g.beside[b] = []int{b}
		}
	}
	g.author = func(rng *rand.Rand, block int) int { return visitors[block][rng.IntN(len(visitors[block]))] }
	g.borrowed = func(_ *rand.Rand, client int, t float64) int {
		return nearest(m, visitors[g.interest[client][int(t)/stepS]], client, t)
	}
	return g
}

// visit fills in the devices' interest, or returns nil if that takes over maxBlocks.
func (g *ground) visit(corner point, seconds, maxBlocks int) (blocks map[cell]int, visitors [][]int) {
	blocks, g.interest = map[cell]int{}, make([][]int, len(g.paths))
	for device, route := range g.paths {
		for t := 0; t < seconds+stepS; t += stepS {
			p := route.At(float64(t)).Sub(corner)
			c := cell{int(p.X / g.pitch), int(p.Y / g.pitch)}
			b, known := blocks[c]
			if !known {
				if b = len(blocks); b == maxBlocks {
					return nil, nil
				}
				blocks[c], visitors = b, append(visitors, []int{device})
			}
			if visitors[b][len(visitors[b])-1] != device {
				visitors[b] = append(visitors[b], device)
			}
			g.interest[device] = append(g.interest[device], b)
		}
	}
	return blocks, visitors
}

// nearest returns the one among the candidates that is nearest to a device at t, or else that device.
func nearest(m mobility.Movement, candidates []int, to int, t float64) int {
	best, here, least := to, m[to].At(t), math.Inf(1)
	for _, device := range candidates {
		if gap := m[device].At(t).Sub(here); device != to && gap.X*gap.X+gap.Y*gap.Y < least {
			best, least = device, gap.X*gap.X+gap.Y*gap.Y
		}
	}
	return best
}
