package scenario

import (
	"cmp"
	"encoding/csv"
	"errors"
	"io"
	"math"
	"slices"
	"strconv"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/textfile"
	"example.com/cairn/internal/model/item"
)

const (
	longestForecast = 24 * time.Hour
	// forecastOverlap keeps a forecast on after the crew has begun to read, until its reads speak for themselves.
	forecastOverlap = time.Minute
)

var forecastColumns = []string{"ms", "device", "x", "y", "within_m", "for_ms"}

// Forecast is one row of forecasts.csv: somebody tells a device where its crew is going next.
type Forecast struct {
	At, Lasts time.Duration
	Device    int
	Near      mobility.Point
	WithinM   float64
}

// Place returns the middle of the area.
func (f Forecast) Place() item.Place { return Place(f.Near.X, f.Near.Y) }

// CrewOf names the devices that a device's forecasts are for. Crews are runs of CrewSize devices, from device 0.
func (s *Scenario) CrewOf(device int) (names []string) {
	first := device - device%CrewSize
	for member := first; member < min(first+CrewSize, s.Devices()); member++ {
		names = append(names, s.NameOf(member))
	}
	return names
}

// addForecasts has each crew's vehicle told of its next block, that long before the crew reads about it.
func (s *Scenario) addForecasts(g ground, notice time.Duration) error {
	if notice < 0 || notice > longestForecast-forecastOverlap {
		return errors.New("want a --notice from 0 to 23 hours")
	}
	if notice > 0 && !slices.ContainsFunc(s.Items, func(it Item) bool { return it.Placed }) {
		return errors.New("--notice names places, and this scenario's items have none")
	}
	for vehicle := 0; vehicle < s.Devices() && notice > 0; vehicle += CrewSize {
		blocks := g.interest[vehicle]
		for step := 1; step < len(blocks); step++ {
			if blocks[step] == blocks[step-1] {
				continue
			}
			change := time.Duration(step*stepS) * time.Second
			at := max(change-notice, 0).Truncate(time.Millisecond)
			s.Forecasts = append(s.Forecasts, Forecast{
				At: at, Lasts: change - at + forecastOverlap, Device: vehicle,
				Near: g.centres[blocks[step]], WithinM: g.pitch/2 + 1, // places are rounded to the metre
			})
		}
	}
	s.sortForecasts()
	return nil
}

func (s *Scenario) sortForecasts() {
	slices.SortStableFunc(s.Forecasts, func(a, b Forecast) int { return cmp.Compare(a.At, b.At) })
}

func (s *Scenario) readForecasts(file *textfile.File) error {
	const ms, device, x, y, within, lasts = 0, 1, 2, 3, 4, 5
	t := textfile.NewTable(file, forecastColumns)
	for t.Next() {
		f := Forecast{
			At:     time.Duration(inRange(t, forecastColumns, ms, maxMs)) * time.Millisecond,
			Lasts:  time.Duration(inRange(t, forecastColumns, lasts, int(longestForecast.Milliseconds())+1)) * time.Millisecond,
			Device: inRange(t, forecastColumns, device, s.Devices()),
			Near:   mobility.Point{X: t.Float(x), Y: t.Float(y)}, WithinM: t.Float(within),
		}
		if f.Lasts == 0 || f.WithinM <= 0 || max(math.Abs(f.Near.X), math.Abs(f.Near.Y), f.WithinM) > mobility.MaxMetres {
			t.Failf("want within_m and for_ms above 0, and no length over %g m", mobility.MaxMetres)
		}
		s.Forecasts = append(s.Forecasts, f)
	}
	s.sortForecasts()
	return t.Err()
}

// writeForecasts writes nothing if there are none, which keeps such a scenario's hash.
func (s *Scenario) writeForecasts(w io.Writer) error {
	if len(s.Forecasts) == 0 {
		return nil
	}
	rows := [][]string{forecastColumns}
	for _, f := range s.Forecasts {
		rows = append(rows, []string{
			strconv.FormatInt(f.At.Milliseconds(), 10), strconv.Itoa(f.Device), formatFloat(f.Near.X), formatFloat(f.Near.Y),
			formatFloat(f.WithinM), strconv.FormatInt(f.Lasts.Milliseconds(), 10),
		})
	}
	return csv.NewWriter(w).WriteAll(rows)
}
