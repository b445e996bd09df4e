package demand

import (
	"math"
	"time"

	"example.com/cairn/internal/model/item"
)

const (
	// Two running means of the position, over these many seconds, give the velocity without the noise of single fixes.
	quickMemory, slowMemory float32 = 10, 30
	// The course is trusted as far as velocity has kept its direction, over this many seconds.
	steadyMemory float32 = 200
	// Reads are about the surroundings if they are about a place within this many metres.
	nearbyMetres float32 = 150
	// That share is a running mean over this many reads.
	nearbyMemory float32 = 1000
	// The course is followed for about this many seconds.
	lookAhead float32 = 200
	// On a steady course, this share of the reads about the surroundings is expected ahead.
	aheadShare float32 = 0.7
	// What will be read lies within about this many metres of the course.
	corridorMetres float32 = 80
)

// point is metres, or metres a second, east and north.
type point struct{ east, north float32 }

func (p point) minus(q point) point   { return point{p.east - q.east, p.north - q.north} }
func (p point) times(k float32) point { return point{p.east * k, p.north * k} }
func (p point) dot(q point) float32   { return p.east*q.east + p.north*q.north }

func (p *point) approach(q point, share float32) { *p = p.minus(p.minus(q).times(min(share, 1))) }

// course foresees reads about the places that a device is heading for. Past reads
// cannot: they are about where it has been.
type course struct {
	known       bool
	at          time.Duration
	quick, slow point
	earlier     point   // a slower mean of the velocity
	kept, moved float32 // running means of velocity times earlier velocity, and of its square
	nearby      float32 // share of own reads that were about the surroundings
	reads       float32
	pull        []float32 // by cluster, for spread
}

// Fix notes the device's position, about once a second. An unknown place means that there is no fix.
func (m *Model) Fix(now time.Duration, place item.Place) {
	const maxGap = 10 * time.Second
	c, origin := &m.course, m.views[byPlace].origin
	if !place.Known || !origin.Known {
		c.known = c.known && now-c.at < maxGap
		return
	}
	east, north := place.From(origin)
	here := point{float32(east), float32(north)}
	if !c.known || now-c.at > maxGap || now < c.at {
		c.known, c.at, c.quick, c.slow, c.earlier = true, now, here, here, point{}
	}
	seconds := float32((now - c.at).Seconds())
	c.at = now
	c.quick.approach(here, seconds/quickMemory)
	c.slow.approach(here, seconds/slowMemory)
	v := c.velocity()
	c.earlier.approach(v, seconds/(lookAhead/2))
	c.kept += (v.dot(c.earlier) - c.kept) * seconds / steadyMemory
	c.moved += (v.dot(v) - c.moved) * seconds / steadyMemory
}

func (c *course) velocity() point { return c.quick.minus(c.slow).times(1 / (slowMemory - quickMemory)) }

// read notes where one of this device's reads was about.
func (c *course) read(patch *cluster) {
	var nearby float32
	if away := patch.centre.minus(c.quick); c.known && patch.placed && away.dot(away) < nearbyMetres*nearbyMetres {
		nearby = 1
	}
	c.reads = min(c.reads+1, nearbyMemory)
	c.nearby += (nearby - c.nearby) / c.reads
}

// share returns the share of future reads that should be about the way ahead.
func (c *course) share() float32 {
	const negligible = 0.01
	if v := c.velocity(); !c.known || c.kept <= 0 || v.dot(v) < negligible {
		return 0
	}
	steady := min(c.kept/c.moved, 1)
	return max(aheadShare*c.nearby*steady*steady-negligible, 0)
}

// spread shares a rate of reads among the patches along the course.
func (c *course) spread(v *view, rate float32) {
	const widestCorridor = 3 // times corridorMetres
	velocity := c.velocity()
	speed := float32(math.Sqrt(float64(velocity.dot(velocity))))
	heading, length := velocity.times(1/speed), speed*lookAhead+corridorMetres
	var sum float32
	c.pull = c.pull[:0]
	for i := range v.clusters {
		patch := &v.clusters[i]
		away := patch.centre.minus(c.quick)
		along := max(away.dot(heading), 0)
		var pull float32
		if aside := (away.dot(away) - along*along) / (corridorMetres * corridorMetres); patch.placed && aside < widestCorridor*widestCorridor {
			pull = flush(float32(math.Exp(float64(-max(aside, 0)/2 - along/length))))
		}
		c.pull, sum = append(c.pull, pull), sum+pull*patch.items
	}
	for i, pull := range c.pull {
		if pull > 0 {
			// Places ahead have been heard of less, so an item's popularity counts against those around it.
			zone := &v.zones[v.clusters[i].home]
			v.factors[i].lift += rate * pull / sum * zone.items / zone.mass()
		}
	}
}
