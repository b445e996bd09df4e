package demand

// forecastShare is the share of its reads that a group is credited with for the place that it expects to go to.
const forecastShare = 0.3

// leastReadRate stands in for the reads of a group that has made none yet.
const leastReadRate = 0.01

// Expect says whether a forecast covers an item.
func (m *Model) Expect(i int, expected bool) {
	if m.forecast.Has(i) != expected {
		if m.forecast.Put(i, expected); expected {
			m.expected++
		} else {
			m.expected--
		}
	}
}

// Expected reports whether a forecast covers an item.
func (m *Model) Expected(i int) bool { return m.forecast.Has(i) }

// weighForecast shares out the forecast's reads among its items, by their popularity.
func (m *Model) weighForecast() {
	var sum float32
	for i := 0; m.expected > 0 && i < len(m.clusters); i++ {
		if m.forecast.Has(i) {
			sum += m.popularity(m.entry(i))
		}
	}
	m.perExpected = forecastShare * max(m.ReadRate(), leastReadRate) / max(sum, PriorReads)
}
