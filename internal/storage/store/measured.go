package store

import (
	"math"
	"slices"

	"example.com/cairn/internal/model/sparse"
)

// measureNumber stands in an entry for the catalog's guessed, less the Guess of its age. Ages that have come through the same starts share that.
type measureNumber uint8

// rareMeasure is the number of a value that came when all others were taken.
const rareMeasure measureNumber = math.MaxUint8

// measures holds those values.
type measures struct {
	common []Guess // by number. The first is 0, which a new entry has
	rare   sparse.Table[Guess]
}

func (m *measures) clone() measures {
	return measures{common: slices.Clone(m.common)} // a template has only the first
}

func (c *catalog) measuredAt(i Index) Guess {
	if number := c.Entry(i).measure; number != rareMeasure {
		return c.measures.common[number]
	}
	return c.measures.rare.Get(int(i))
}

func (c *catalog) setMeasuredAt(i Index, at Guess) {
	m, e := &c.measures, c.edit(i)
	if e.measure == rareMeasure {
		m.rare.Delete(int(i))
	}
	number := slices.Index(m.common, at)
	if number < 0 {
		if number = len(m.common); number == int(rareMeasure) {
			*m.rare.At(int(i)) = at
		} else {
			m.common = append(m.common, at)
		}
	}
	e.measure = measureNumber(number)
}
