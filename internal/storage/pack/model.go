package pack

const (
	// A token's field is told by so many bytes of the text before it.
	fieldBytes = 12
	// Fields and series that share a slot only cost each other a few bits.
	slots = 256
)

// field is what is known of the tokens that follow the same text, such as the values of one key.
type field struct {
	last     int     // its last token's place in the history, counted from 1
	outcomes int     // two bits, which say whether its last two tokens were repeats
	same     [4]odds // that a token is its last one again
	repeat   [4]odds // that it is some other earlier one
	kinds    [8]odds
	distance *magnitudes
}

// series is a run of values that lie near each other, such as the latitudes of a map.
type series struct {
	last   uint64 // of a fraction, as if it had mostDigits
	digits [32]odds
	steps  [2]magnitudes
	long   int    // 1 if the last step was longer than is usual
	usual  uint64 // a running mean of its steps, which one leap hardly moves
}

// model codes the tokens of one text. Every detail of it is part of the stored form.
type model struct {
	*coder
	rest     *bitStream
	history  []token
	places   map[token]int // a writer's index of the history
	distance int           // of the last token from its equal, or 0 if it had none
	inStep   [2]odds
	fields   [slots]field
	series   [slots]*series
}

func slotOf(text []byte) int {
	var hash uint32
	for _, b := range text {
		hash = (hash + uint32(b) + 1) * 0x9e3779b1
	}
	return int(hash >> 24)
}

// token codes the one that follows a text from which the earlier ones have been taken out.
func (m *model) token(before []byte, t token) token {
	at := slotOf(before[max(len(before)-fieldBytes, 0):])
	f, count := &m.fields[at], len(m.history)
	var equal int // the place in the history of a token that it repeats
	if !m.reading {
		equal = m.places[t]
	}
	switch {
	case f.last > 0 && m.flag(&f.same[f.outcomes], m.history[f.last-1] == t):
		equal, m.distance = f.last, 0
	case m.distance > 0 && m.flag(&m.inStep[f.outcomes&1], m.history[count-m.distance] == t): // as the other half of a corner that two shapes share
		equal = count + 1 - m.distance
	case count > 0 && m.flag(&f.repeat[f.outcomes], equal > 0):
		if f.distance == nil {
			f.distance = new(magnitudes)
		}
		m.distance = int(m.number(f.distance, m.rest, uint64(count-equal))%uint64(count)) + 1
		equal = count + 1 - m.distance
	default:
		equal, m.distance = 0, 0
		t.kind = kind(m.symbol(f.kinds[:], int(t.kind)))
	}
	if f.outcomes = f.outcomes * 2 % 4; equal > 0 {
		t = m.history[equal-1]
		f.outcomes++
	}
	if t.kind < lowerUUID {
		t = m.step(m.seriesOf(before, t.kind), t, equal == 0)
	} else if equal == 0 {
		t.high, t.low = m.rest.bits(64, t.high), m.rest.bits(64, t.low)
	}
	m.history = append(m.history, t)
	if f.last = count + 1; !m.reading {
		m.places[t] = f.last
	}
	return t
}

// seriesOf puts the fractions that have the same whole part in one series, and all moments in another.
func (m *model) seriesOf(before []byte, k kind) *series {
	from := len(before)
	if k == fraction {
		from = max(from-len("."), 0)
		for from > max(len(before)-fieldBytes, 0) && isDigit(before[from-1]) {
			from--
		}
	}
	at := slotOf(before[from:])
	if m.series[at] == nil {
		m.series[at] = new(series)
	}
	return m.series[at]
}

// step codes a new token by its difference from the last of its series, which any token then becomes.
func (m *model) step(s *series, t token, isNew bool) token {
	unit := uint64(1)
	if t.kind == fraction {
		if isNew {
			t.digits = uint8(min(m.symbol(s.digits[:], int(t.digits)), mostDigits))
		}
		unit = powersOfTen[mostDigits-t.digits]
	}
	if isNew {
		from := s.last / unit
		step := int64(t.low - from)
		folded := m.number(&s.steps[s.long], m.rest, uint64(step<<1^step>>63))
		t.low = from + (folded>>1 ^ -(folded & 1))
		if s.long = 0; folded*unit > s.usual {
			s.long = 1
		}
		s.usual = s.usual/2 + min(folded*unit, 4*s.usual+unit)/2
	}
	s.last = t.low * unit
	return t
}
