package news

import (
	"time"

	"example.com/cairn/internal/model/sparse"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// After a start, every age in the catalog rests on the wall clock. Ages with the same guess are wrong by the
// same amount, so a device announces a few of them again, and a neighbour's better age for one corrects them all.
const (
	// One guessed age is announced unprompted at pauses of half the time since the start, within these limits.
	minSamplePause, maxSamplePause = 15 * time.Second, 5 * time.Minute
	// surveyEvery is how often some of each guess are, while a neighbour has fewer guessed ages.
	surveyEvery = 4 * time.Second
	maxSurveyed = 64 // guesses
	// hopError is what rounding and a frame's usual wait may do to an age.
	hopError = ageUnit + transit
	// Two running clocks differ by at most one part in driftParts.
	driftParts = 1000
)

// ages is the part of the catalog's ages that running clocks have not measured.
type ages struct {
	guessed            sparse.Set
	count              int
	sampleAt, surveyAt time.Duration
	// disproved is set when a guess has turned out wrong. The same start may have bent the others, though neighbours have as many.
	disproved bool
}

func (a *ages) note(i store.Index, guessed bool) {
	a.count += b2i(guessed) - b2i(a.guessed.Has(int(i)))
	a.guessed.Put(int(i), guessed)
}

func (n *News) isGuessed(i store.Index) bool { return n.ages.guessed.Has(int(i)) }

func (n *News) noteGuesses() {
	for i := range store.Index(n.Store.Len()) {
		n.ages.note(i, n.order.version(i) > 0 && n.Store.Guess(i) != store.Measured)
	}
}

// sampleAge adds a guessed age to a beacon now and then, in case a neighbour's guess is better.
func (n *News) sampleAge(now time.Duration) {
	if n.ages.count == 0 || now < n.ages.sampleAt || !n.start.level {
		return
	}
	n.ages.sampleAt = now + min(max((now-n.start.at)/2, minSamplePause), maxSamplePause)
	items := n.Store.Len()
	for first, tried := n.Rand.IntN(items), 0; tried < items; tried++ {
		if i := store.Index((first + tried) % items); n.isGuessed(i) {
			w := n.writer()
			n.writeNotice(w, &notice{}, now, i, bare)
			n.Out.Add(wire.Notices, *w)
			return
		}
	}
}

// surveyAges announces some guessed ages, for a neighbour that may have better ones.
func (n *News) surveyAges(now time.Duration) {
	if n.ages.count == 0 || now < n.ages.surveyAt || !n.start.level {
		return
	}
	n.ages.surveyAt, n.ages.disproved = now+surveyEvery, false
	for _, i := range n.GuessedAges() {
		n.volunteer(now, i, now)
	}
}

// GuessedAges returns three items of each guess, of which there must be one. A device that came later than
// its start has measured the youngest, one that left earlier the oldest, and any other some between.
func (n *News) GuessedAges() (chosen []store.Index) {
	type sample struct {
		youngest, oldest, drawn store.Index
		among                   int
	}
	var samples []*sample
	byGuess, items := map[store.Guess]*sample{}, n.Store.Len()
	for first, tried := n.Rand.IntN(items), 0; tried < items; tried++ {
		i := store.Index((first + tried) % items)
		s := byGuess[n.Store.Guess(i)]
		if !n.isGuessed(i) || s == nil && len(samples) == maxSurveyed {
			continue
		}
		if s == nil {
			s = &sample{youngest: i, oldest: i}
			samples, byGuess[n.Store.Guess(i)] = append(samples, s), s
		}
		if savedAt := n.Store.Entry(i).SavedAt; savedAt > n.Store.Entry(s.youngest).SavedAt {
			s.youngest = i
		} else if savedAt < n.Store.Entry(s.oldest).SavedAt {
			s.oldest = i
		}
		if s.among++; n.Rand.IntN(s.among) == 0 {
			s.drawn = i
		}
	}
	for _, s := range samples {
		chosen = append(chosen, s.youngest, s.oldest, s.drawn)
	}
	return chosen
}

// disagreement is how much later a notice dates a version than the catalog does, or 0 if hops and drift explain that.
func (n *News) disagreement(now time.Duration, i store.Index, v *notice) time.Duration {
	savedAt := n.Store.Entry(i).SavedAt
	if by := v.SavedAt - savedAt; by.Abs() > time.Second+(now-max(v.SavedAt, savedAt))/driftParts {
		return by
	}
	return 0
}

// betterAge compares a notice's age for the catalog's version with the catalog's: 1 if it is
// worth taking, -1 if the sender should take this device's. Guesses that agree are left alone, unless their marks differ.
func (n *News) betterAge(now time.Duration, i store.Index, v *notice) int {
	mine := n.Store.Guess(i)
	switch sameMarks := v.guess.AtLeast() == mine.AtLeast() && v.guess.OnWallClock() == mine.OnWallClock(); {
	case v.guess == mine, sameMarks && n.disagreement(now, i, v) == 0:
		return 0
	case n.beats(i, v):
		return b2i(!store.TooBlurred(v.blur, now-v.SavedAt)) // it is no surer than a guess, and would move all that share that
	}
	return -1
}

// beats goes by the guesses, but of two lower bounds that cannot be too high the longer is the better.
func (n *News) beats(i store.Index, v *notice) bool {
	if mine := n.Store.Guess(i); !mine.AtLeast() || !v.guess.AtLeast() || mine.OnWallClock() || v.guess.OnWallClock() {
		return v.guess.Beats(mine)
	}
	return v.SavedAt < n.Store.Entry(i).SavedAt
}

// takeAge corrects every age that has the same guess as this item's. A better guess corrects none that is
// younger, since that may have been saved after whatever bent the neighbour's.
func (n *News) takeAge(now time.Duration, i store.Index, v *notice) {
	mine, savedAt, by := n.Store.Guess(i), n.Store.Entry(i).SavedAt, n.disagreement(now, i, v)
	agreed := by == 0
	n.ages.disproved = n.ages.disproved || !agreed
	// A delay only makes a notice's age shorter, so a longer one is right if it is exact, or if no clock speaks for this device's.
	// What was left here would set these ages apart from later ones, with which the next start gives them one guess.
	exact := v.guess == store.Measured && v.blur == 0
	if short := savedAt - v.SavedAt; (exact || mine.AtLeast()) && short > hopError+(now-savedAt)/driftParts {
		by = -short
	}
	same := func(other store.Index) bool {
		return (n.isGuessed(other) || n.Store.IsRetired(other)) && n.Store.Guess(other) == mine
	}
	if n.ages.surveyAt = now; v.guess != store.Measured { // the next beacon shows whether there is more to gain
		n.redate(now, func(other store.Index) bool { return same(other) && n.Store.Entry(other).SavedAt <= savedAt }, by, v.remarks)
		return
	}
	if by != 0 {
		// They are no longer wrong by the same amount as those that neighbours have with this guess.
		corrected := mine - min(store.GuessFor(by.Abs()), mine/2)
		n.Store.Redate(same, by, corrected)
		mine = corrected
	}
	m := v.remarks
	m.blur += max((v.SavedAt-n.Store.Entry(i).SavedAt).Abs()-hopError, 0) // what is too little to correct adds up from start to start
	// The drift of two clocks over a long age is too much for a far shorter one.
	// And an older version may have been through more starts, whose small errors add up, so it keeps its mark.
	// A sample that disagreed may have been the only one that was wrong, so the others keep theirs until one agrees.
	from := n.Store.Entry(i).SavedAt
	upTo := max(now-(now-v.SavedAt)/4, from)
	n.redate(now, func(other store.Index) bool {
		at := n.Store.Entry(other).SavedAt
		return other == i || agreed && same(other) && from <= at && at <= upTo
	}, 0, m)
	n.noteGuesses()
}

// redate moves the chosen ages, which are from then on as sure as the one with these remarks.
func (n *News) redate(now time.Duration, chosen func(store.Index) bool, by time.Duration, m remarks) {
	for i := range store.Index(n.Store.Len()) {
		if m.blur > 0 && chosen(i) {
			n.noteBlur(now, i, m.blur)
		}
	}
	n.Store.Redate(chosen, by, m.guess)
}
