package demand

import (
	"hash/fnv"
	"math"
	"strings"

	"example.com/cairn/internal/model/item"
)

// The ways of clustering items.
const (
	byName = iota
	byPlace
	views
)

// maxClusters bounds each view. Cluster 0 takes the items that have no cluster, and those that find no room.
const maxClusters = 4096

// cellMetres is the side of a patch of ground: about one building.
const cellMetres = 64.0

// A cluster's reads are counted over each of these spans, in seconds.
var spanMemory = [spans]float64{20, burstSpan: burstMemory, 1200}

const spans, burstSpan = 3, 1

// traffic is the decayed reads of a set of items.
type traffic struct {
	reads [circles * spans]float32
	all   float32 // as the items' counts of everyone's reads
	items float32
}

// mass is the sum of the items' popularity.
func (t *traffic) mass() float32 { return t.all + PriorReads*t.items }

// view divides the catalog into clusters. Each lies in a wider zone, which
// speaks for it while its own reads are few: the top folder, or the cells around.
type view struct {
	clusterOf map[uint64]uint16
	zoneOf    map[uint64]uint16
	clusters  []cluster
	zones     []traffic
	origin    item.Place

	// These are apart from clusters so that reads and estimates touch little memory.
	unfolded [][circles]float32
	factors  []factors
}

// factors are what a cluster contributes to its items' rates.
type factors struct {
	lift     float32 // the rate that each read of an item's popularity stands for
	perBurst float32 // the popularity that each of its latest reads would stand for
}

type cluster struct {
	traffic
	home   uint16
	centre point // of a patch of ground
	placed bool
	within []uint16 // the zones that its reads count towards, home first
}

func newView() view {
	v := view{clusterOf: map[uint64]uint16{}, zoneOf: map[uint64]uint16{}, zones: make([]traffic, 1)}
	v.open([]uint16{0})
	return v
}

func (v *view) open(within []uint16) uint16 {
	v.clusters = append(v.clusters, cluster{home: within[0], within: within})
	v.unfolded = append(v.unfolded, [circles]float32{})
	v.factors = append(v.factors, factors{})
	return uint16(len(v.clusters) - 1)
}

// add counts an item into the cluster with a key, which lies within the zones with the other keys.
func (v *view) add(key uint64, zoneKeys ...uint64) uint16 {
	c, ok := v.clusterOf[key]
	if !ok && len(v.clusters) < maxClusters {
		within := make([]uint16, len(zoneKeys))
		for i, zoneKey := range zoneKeys {
			if v.zoneOf[zoneKey] == 0 {
				v.zoneOf[zoneKey] = uint16(len(v.zones))
				v.zones = append(v.zones, traffic{})
			}
			within[i] = v.zoneOf[zoneKey]
		}
		c = v.open(within)
		v.clusterOf[key] = c
	}
	return v.count(c)
}

func (v *view) count(c uint16) uint16 {
	v.clusters[c].items++
	for _, z := range v.clusters[c].within {
		v.zones[z].items++
	}
	return c
}

func (v *view) addByName(name string) uint16 {
	last := strings.LastIndexByte(name, '/')
	if last < 0 {
		return v.count(0)
	}
	top, _, _ := strings.Cut(name, "/")
	return v.add(hashOf(name[:last]), hashOf(top))
}

func hashOf(s string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(s))
	return h.Sum64()
}

func (v *view) addByPlace(place item.Place) uint16 {
	if !place.Known {
		return v.count(0)
	}
	if !v.origin.Known {
		v.origin = place
	}
	east, north := place.From(v.origin)
	const row = 1 << 32
	key := uint64(int64(math.Floor(north/cellMetres))*row + int64(math.Floor(east/cellMetres)))
	c := v.add(key, key, key-1, key+1, key-row-1, key-row, key-row+1, key+row-1, key+row, key+row+1)
	if c != 0 {
		centre := func(metres float64) float32 { return float32((math.Floor(metres/cellMetres) + 0.5) * cellMetres) }
		v.clusters[c].centre, v.clusters[c].placed = point{centre(east), centre(north)}, true
	}
	return c
}

// rate returns the rate that each read of an item's popularity stands for, given what each read of the set does.
// Each count is first drawn towards what the next longer or wider one expects. Otherwise
// the ranks of a quiet set's items would swing with its few latest reads.
func (t *traffic) rate(gains []float32, whole *traffic) (sum float32) {
	for circle := range int(circles) {
		share := t.reads[perSet-1] / (whole.reads[perSet-1] + 1)
		for k := (circle+1)*spans - 1; k >= circle*spans; k-- {
			all := whole.reads[k] + 1
			reads := shrink(t.reads[k], share*all)
			share, sum = reads/all, sum+reads*gains[k]
		}
	}
	return sum / max(t.mass(), PriorReads)
}

// shrink keeps as much of a count's difference from the expected as chance cannot explain.
func shrink(reads, expected float32) float32 {
	const doubt = 3 // variances
	// A decayed count varies by half as much as a plain one.
	off, chance := reads-expected, doubt*(expected+1)/2
	if off*off <= chance {
		return expected
	}
	return reads - chance/off
}

// decay is what is kept of each count at a refresh.
type decay struct {
	reads [circles * spans]float32
	all   float32
}

func (t *traffic) add(byCircle [circles]float32) {
	for circle, reads := range byCircle {
		for span := range spans {
			t.reads[circle*spans+span] += reads
		}
	}
	t.all += byCircle[Stranger]
}

func (t *traffic) decay(keep *decay) {
	for k := range t.reads {
		t.reads[k] = flush(t.reads[k] * keep.reads[k])
	}
	t.all = flush(t.all * keep.all)
}

// widen turns reads by each Who into reads by each circle.
func widen(byWho [circles]float32) [circles]float32 {
	return [circles]float32{byWho[Own], byWho[Own] + byWho[Member], byWho[Own] + byWho[Member] + byWho[Stranger]}
}

// fold takes in the reads since the last refresh.
func (v *view) fold(keep *decay) {
	for c := range v.clusters {
		cluster := &v.clusters[c]
		if reads := widen(v.unfolded[c]); reads[Stranger] > 0 {
			v.unfolded[c] = [circles]float32{}
			cluster.add(reads)
			for _, z := range cluster.within {
				v.zones[z].add(reads)
			}
		}
		cluster.decay(keep)
	}
	for z := range v.zones {
		v.zones[z].decay(keep)
	}
}
