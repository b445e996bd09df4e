package camp

import "example.com/cairn/internal/model/wire"

// poolMemory is over how many reports the pool is a mean. Earlier ones fade.
const poolMemory = 256

// pool is what the usual device has heard of each item. It is a mean of levels, and not of reads: an item that all crews read
// now and then is of use to the next, and one that a single crew reads all day is not. Nor can one device's counts decide much.
type pool struct {
	tally   tally
	reports int // so far
}

func (p *pool) add(report tally) {
	p.reports++
	weight := 1 / float32(min(p.reports, poolMemory))
	old, mean := p.tally, make(tally, 0, max(len(p.tally), len(report)))
	for len(old)+len(report) > 0 {
		var c count
		order := -1
		if len(old) == 0 {
			order = 1
		} else if len(report) > 0 {
			order = byTop(old[0], report[0])
		}
		if order <= 0 {
			c, old = count{old[0].top, (1 - weight) * old[0].level}, old[1:]
		}
		if order >= 0 {
			c, report = count{report[0].top, c.level + weight*report[0].level}, report[1:]
		}
		if c.level >= 0.5/poolMemory {
			mean = append(mean, c)
		}
	}
	p.tally = mean.trimmed()
}

// outdates reports whether the pool has changed much since it had so many reports.
func (p *pool) outdates(reports int) bool { return p.reports > reports+min(reports, poolMemory)/4 }

func (p *pool) write(w *wire.Writer) {
	w.Uint(uint64(min(p.reports, poolMemory)))
	p.tally.write(w)
}

func readPool(r *wire.Reader) pool {
	if p := (pool{reports: int(r.Uint(poolMemory)), tally: readTally(r)}); r.OK() {
		return p
	}
	return pool{}
}
