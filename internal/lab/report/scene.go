package report

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

const (
	// replayPoints bounds devices times frames, which keeps a replay near half a megabyte.
	replayPoints = 300_000
	// replayGrid is how many steps the longer side of the map is drawn on.
	replayGrid = 4000
	// linkSamples is how many devices' links are timed.
	linkSamples = 64
	// faultMarks is how many faults the chart shows.
	faultMarks = 1000
	// offAir is a frame's island for a muted or deaf device, whose patch would seem to join its neighbours'.
	offAir = -2
)

// linkClasses are the upper ends, in seconds, of all but the last class of link duration.
var linkClasses = []int{5, 15, 60, 300, 900}

var linkClassNames = []string{"under 5 s", "5 to 15 s", "15 s to 1 min", "1 to 5 min", "5 to 15 min", "15 min or more"}

// scene is what the page shows of a run's movement. It does not depend on the policy.
type scene struct {
	Devices int     `json:"devices"`
	Step    int     `json:"step"` // seconds between frames
	Width   int     `json:"width"`
	Height  int     `json:"height"`
	UnitM   float64 `json:"unitM"`
	RangeM  float64 `json:"rangeM"`
	// Frames is gzipped. A frame is every device's x, then y, then island, each
	// as the little-endian 16-bit difference from the frame before.
	Frames []byte      `json:"frames"`
	Faults []faultMark `json:"faults"`

	links []int // by class
}

type faultMark struct {
	Second float64 `json:"second"`
	Kind   string  `json:"kind"`
	Device int32   `json:"device"`
}

func newScene(t *timeline.Timeline) (*scene, error) {
	s := &scene{Devices: t.Devices, Step: 1 + t.Devices*t.Seconds()/replayPoints, RangeM: t.RangeM,
		Faults: []faultMark{}, links: linkDurations(t)}
	for i := range min(t.Faults.Len(), faultMarks) {
		f := t.Faults.At(i)
		s.Faults = append(s.Faults, faultMark{f.At.Seconds(), f.Kind, f.Device})
	}
	west, south, east, north := math.Inf(1), math.Inf(1), math.Inf(-1), math.Inf(-1)
	for _, points := range t.Positions {
		for _, p := range points {
			west, east = min(west, float64(p.X)), max(east, float64(p.X))
			south, north = min(south, float64(p.Y)), max(north, float64(p.Y))
		}
	}
	s.UnitM = max(east-west, north-south, t.RangeM, 1) / replayGrid
	s.Width, s.Height = int((east-west)/s.UnitM), int((north-south)/s.UnitM)

	var changes []byte
	last := make([]int16, 3*t.Devices)
	put := func(i int, value int16) {
		changes, last[i] = binary.LittleEndian.AppendUint16(changes, uint16(value-last[i])), value
	}
	for second := 0; second < t.Seconds(); second += s.Step {
		for device, p := range t.PositionsAt(second) {
			put(device, int16((float64(p.X)-west)/s.UnitM))
		}
		for device, p := range t.PositionsAt(second) {
			put(t.Devices+device, int16((float64(p.Y)-south)/s.UnitM))
		}
		for device, island := range t.Islands(second) {
			d, from := &t.Device[device], record.Ms(second*1000)
			if island != timeline.NoIsland && (d.Muted.Touch(from, from+999) || d.Deaf.Touch(from, from+999)) {
				island = offAir
			}
			put(2*t.Devices+device, island)
		}
	}
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, err := w.Write(changes)
	err = errors.Join(err, w.Close())
	s.Frames = packed.Bytes()
	return s, err
}

// linkDurations counts the good links of evenly spread devices by how long they
// lasted. A link that is up at the start or the end counts with the part that was seen.
func linkDurations(t *timeline.Timeline) []int {
	samples := min(t.Devices, linkSamples)
	counts := make([][]int, samples)
	timeline.Spread(samples, t.Devices*t.Seconds(), func() func(int) {
		return func(sample int) {
			device, ages := int32(sample*t.Devices/samples), make([]int, t.Devices)
			counts[sample] = make([]int, len(linkClassNames))
			for second := range t.Seconds() + 1 {
				links := t.Links(second)
				for other, age := range ages {
					if second < t.Seconds() && links.Good(device, int32(other)) {
						ages[other]++
					} else if age > 0 {
						class, _ := slices.BinarySearch(linkClasses, age+1)
						counts[sample][class]++
						ages[other] = 0
					}
				}
			}
		}
	})
	for _, more := range counts[1:] {
		for class, n := range more {
			counts[0][class] += n
		}
	}
	return counts[0]
}
