package mobility

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	secondsPerDay = 24 * 3600
	// Unix milliseconds have been above this since 1973, and Unix seconds stay below it until the year 5138.
	unixMillisFrom = 1e11
	// A spreadsheet counts the days from 1900: these are in 1982 and 2064.
	firstSerialDay, lastSerialDay = 30_000, 60_000
)

var (
	timesOfDay = []string{"15:04:05", "15:04", "3:04:05 PM", "3:04 PM"}
	clearDates = []string{"2.1.2006", "2.1.06", "2006/1/2", "2006-1-2", "2-Jan-2006", "2-Jan-06", "2 Jan 2006", "Jan 2, 2006"}
	// dateOrders has the layouts of a file that puts the day first, and of one that puts the month first.
	dateOrders = [2][]string{
		withTimes(append([]string{"2/1/2006", "2/1/06", "2-1-2006"}, clearDates...)),
		withTimes(append([]string{"1/2/2006", "1/2/06", "1-2-2006"}, clearDates...)),
	}
)

func withTimes(dates []string) (layouts []string) {
	for _, date := range dates {
		for _, timeOfDay := range timesOfDay {
			layouts = append(layouts, date+" "+timeOfDay)
		}
	}
	return layouts
}

// inLayouts returns seconds since 1970, or NaN if no layout fits.
func inLayouts(text string, layouts []string) float64 {
	for _, layout := range layouts {
		if at, err := time.Parse(layout, text); err == nil {
			return float64(at.UnixMilli()) / 1000
		}
	}
	return math.NaN()
}

// clock reads a column of times. Whether 1/5/2026 is in January or in May may show
// only in a later row, so it reads each both ways and chooses at the end.
type clock struct {
	readings [2][]float64 // as dateOrders; NaN where an order does not fit
	lines    []int
	undated  bool // a time of day came without a date
}

// read takes a row's time, and its date if that has a column of its own.
func (c *clock) read(date, text string, line int) error {
	var both [2]float64
	if timeOfDay := inLayouts(text, timesOfDay); math.IsNaN(timeOfDay) {
		both = parseTime(text)
	} else if date != "" {
		text = date + " " + text
		both = parseTime(text)
	} else {
		timeOfDay -= inLayouts("00:00", timesOfDay)
		both, c.undated = [2]float64{timeOfDay, timeOfDay}, true
	}
	c.readings[0], c.readings[1], c.lines = append(c.readings[0], both[0]), append(c.readings[1], both[1]), append(c.lines, line)
	if math.IsNaN(both[0]) && math.IsNaN(both[1]) {
		return fmt.Errorf("the time is %.40q; want one such as 2026-05-01T09:30:00Z, or plain seconds", text)
	}
	return nil
}

func parseTime(text string) [2]float64 {
	if at, err := unixSeconds(text); err == nil {
		return [2]float64{at, at}
	}
	// A spreadsheet's 1.77763E+09 has lost the seconds, and 1,500 may be two numbers.
	if at, err := strconv.ParseFloat(text, 64); err == nil && !strings.ContainsAny(text, "EeIi") && math.Abs(at) < 1000*unixMillisFrom {
		if at >= unixMillisFrom {
			at /= 1000
		}
		return [2]float64{at, at}
	}
	return [2]float64{inLayouts(text, dateOrders[0]), inLayouts(text, dateOrders[1])}
}

// seconds returns the rows' times, or the line that makes them unclear.
func (c *clock) seconds() (times []float64, line int, err error) {
	dayFirst, monthFirst := c.readings[0], c.readings[1]
	notDayFirst, notMonthFirst := slices.IndexFunc(dayFirst, math.IsNaN), slices.IndexFunc(monthFirst, math.IsNaN)
	switch {
	case len(c.lines) == 0:
		return nil, 0, nil
	case notDayFirst >= 0 && notMonthFirst >= 0:
		return nil, c.lines[max(notDayFirst, notMonthFirst)], errors.New("some dates have the day first and some the month; write them as 2026-05-01")
	case notDayFirst >= 0:
		return monthFirst, 0, nil
	case notMonthFirst >= 0:
		return dayFirst, 0, nil
	}
	for i := range dayFirst {
		if math.Abs(dayFirst[i]-dayFirst[0]-(monthFirst[i]-monthFirst[0])) > 1 {
			return nil, c.lines[i], errors.New("the date could have its day or its month first; write it as 2026-05-01")
		}
	}
	first, last := slices.Min(dayFirst), slices.Max(dayFirst)
	if c.undated && last-first > secondsPerDay-3600 {
		return nil, c.lines[slices.Index(dayFirst, first)], errors.New("the times seem to pass midnight; add their dates")
	}
	if first > firstSerialDay && last < lastSerialDay && last > first && last-first < 3 && !c.undated {
		return nil, c.lines[0], errors.New("the times look like a spreadsheet's day numbers; format the column as date and time, with seconds")
	}
	return dayFirst, 0, nil
}
