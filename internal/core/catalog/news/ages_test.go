package news

import (
	"testing"
	"time"

	"example.com/cairn/internal/storage/store"
)

// Both devices have ages that one clock has bent. The first passes one on that it has corrected, while it waits for word of its oldest.
func TestACorrectedAgeIsNotCorrectedAgainByANeighbour(t *testing.T) {
	const bent = 30 * time.Second
	a, guess := settled(t, 2, catalogOf(10), inChain), store.GuessFor(bent+10*time.Second)
	first, second := a.devices[0], a.devices[1]
	savedAt := map[store.Index]time.Duration{3: a.now - 20*time.Second, 4: a.now - 10*time.Second}
	learn := func(d *device, i store.Index, at time.Duration, g store.Guess) {
		edit := listing(int(i), 100)
		edit.SavedAt = at
		if err := d.AnnounceGuessed(a.now, edit, g); err != nil {
			t.Fatal(err)
		}
	}
	hearMeasured := func(d *device, i store.Index) {
		d.takeAge(a.now, i, &notice{Listing: store.Listing{SavedAt: savedAt[i]}, remarks: remarks{guess: store.Measured}})
	}
	learn(first, 3, savedAt[3]-bent, guess)
	learn(first, 4, savedAt[4]-bent, guess)
	learn(second, 3, savedAt[3]-bent, guess)

	hearMeasured(first, 4)
	learn(second, 4, first.Store.Entry(4).SavedAt, first.Store.Guess(4))
	hearMeasured(second, 3)
	for i, at := range savedAt {
		if off := second.Store.Entry(i).SavedAt - at; off != 0 {
			t.Errorf("item %d is too young by %v", i, off)
		}
	}
}

// Each device draws the Guess of a lower bound at random, so that says nothing of which is the better.
func TestOfTwoLowerBoundsTheLongerHolds(t *testing.T) {
	for _, draws := range [][2]uint32{{1, 2}, {2, 1}} {
		a := settled(t, 2, catalogOf(10), inChain)
		savedAt := a.now - time.Minute
		for n, d := range a.devices {
			edit := listing(3, 100)
			edit.SavedAt = savedAt + time.Duration(n)*30*time.Second
			if err := d.AnnounceGuessed(a.now, edit, store.BlindGuess(draws[n])); err != nil {
				t.Fatal(err)
			}
		}
		a.runFor(time.Minute)
		for n, d := range a.devices {
			if off := d.Store.Entry(3).SavedAt - savedAt; off.Abs() > time.Second {
				t.Errorf("with the draws %v, device %d's age is too short by %v", draws, n, off)
			}
		}
	}
}

func TestAYoungerVersionsAgeNeverVouchesForAnOlderOnes(t *testing.T) { // bug 1611
	a := settled(t, 1, catalogOf(10), inChain)
	d, savedAt := a.devices[0], map[store.Index]time.Duration{3: a.now - time.Hour, 4: a.now - 10*time.Second}
	for i, at := range savedAt {
		edit := listing(int(i), 100)
		edit.SavedAt = at
		if err := d.AnnounceGuessed(a.now, edit, store.GuessFor(time.Second)); err != nil {
			t.Fatal(err)
		}
	}
	for range 3 {
		d.takeAge(a.now, 4, &notice{Listing: store.Listing{SavedAt: savedAt[4]}, remarks: remarks{guess: store.Measured}})
		if a.runFor(20 * time.Second); !d.isGuessed(4) {
			break
		}
	}
	if !d.isGuessed(3) || d.isGuessed(4) {
		t.Errorf("the older has the guess %d, and the younger %d", d.Store.Guess(3), d.Store.Guess(4))
	}
}

// guessing returns a device that has two versions with one guess, whose ages are too short by so much. The first is the older.
func guessing(t *testing.T, guess store.Guess, short [2]time.Duration) (d *device, hearMeasured func(store.Index), stillShort func(store.Index) time.Duration) {
	a := settled(t, 1, catalogOf(10), inChain)
	d = a.devices[0]
	savedAt := [2]time.Duration{a.now - 30*time.Second, a.now - 20*time.Second}
	for i, at := range savedAt {
		edit := listing(i, 100)
		edit.SavedAt = at + short[i]
		if err := d.AnnounceGuessed(a.now, edit, guess); err != nil {
			t.Fatal(err)
		}
	}
	hearMeasured = func(i store.Index) {
		d.takeAge(a.now, i, &notice{Listing: store.Listing{SavedAt: savedAt[i]}, remarks: remarks{guess: store.Measured}})
	}
	return d, hearMeasured, func(i store.Index) time.Duration { return d.Store.Entry(i).SavedAt - savedAt[i] }
}

func TestALowerBoundThatIsALittleShortIsCorrected(t *testing.T) { // bug 2401
	const short = 700 * time.Millisecond
	for by, left := range map[time.Duration]time.Duration{short: 0, -short: -short} { // a delayed notice looks like the second
		d, hearMeasured, stillShort := guessing(t, store.BlindGuess(1), [2]time.Duration{by, by})
		hearMeasured(0)
		for i := range store.Index(2) {
			if stillShort(i) != left || d.isGuessed(i) {
				t.Errorf("an age that was short by %v is short by %v, with the guess %d", by, stillShort(i), d.Store.Guess(i))
			}
		}
	}
}

func TestASampleThatDisagreesVouchesForNoOtherAge(t *testing.T) { // bug 2401
	d, hearMeasured, stillShort := guessing(t, store.GuessFor(time.Minute), [2]time.Duration{3 * time.Second, 0})
	if hearMeasured(0); d.isGuessed(0) || !d.isGuessed(1) {
		t.Fatalf("the sample has the guess %d, and an age that it has bent by %v has %d", d.Store.Guess(0), stillShort(1), d.Store.Guess(1))
	}
	if hearMeasured(1); stillShort(0) != 0 || stillShort(1) != 0 || d.isGuessed(1) {
		t.Errorf("the ages are short by %v and %v, and the second has the guess %d", stillShort(0), stillShort(1), d.Store.Guess(1))
	}
}

func TestAnAgeThatASmallStepOfTheClockHasShortenedIsCorrected(t *testing.T) { // bug 3423
	const short = 700 * time.Millisecond
	_, hearMeasured, stillShort := guessing(t, store.GuessFor(time.Minute), [2]time.Duration{short, short})
	if hearMeasured(0); stillShort(0) != 0 || stillShort(1) != 0 {
		t.Errorf("the ages are short by %v and %v", stillShort(0), stillShort(1))
	}
}

// Both devices have as many guesses, so no beacon shows that the second's are better.
func TestAGuessThatIsDisprovedHasTheOthersChecked(t *testing.T) { // bug 3424
	const items, bent = 10, time.Minute
	a := settled(t, 2, catalogOf(items), inChain)
	restarted, savedAt := a.devices[0], a.now-10*time.Second
	for i := range items {
		edit, guess := listing(i, 100), store.GuessFor(time.Duration(i+1)*time.Second)
		for _, d := range a.devices {
			if edit.SavedAt = savedAt; d.AnnounceGuessed(a.now, edit, guess) != nil {
				t.Fatal("the edit was not listed")
			}
		}
	}
	a.runFor(20 * time.Second)
	for i := range store.Index(items) {
		restarted.Store.Redate(func(other store.Index) bool { return other == i }, -bent, restarted.Store.Guess(i)+store.GuessFor(bent))
	}
	a.runFor(30 * time.Second)
	for i := range store.Index(items) {
		if off := restarted.Store.Entry(i).SavedAt - savedAt; off.Abs() > 2*time.Second {
			t.Errorf("item %d is too old by %v", i, -off)
		}
	}
}
