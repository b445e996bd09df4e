package choice

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/cairn/internal/model/item"
)

var camp = item.PlaceAt(37, 36)

func idOf(i int) ID { return IDOf(item.DeviceID(i+1), 7) }

// anyCards may contradict each other in every way.
func anyCards(t *rapid.T) []Card {
	cards := make([]Card, rapid.IntRange(1, 70).Draw(t, "devices"))
	someID := rapid.Custom(func(t *rapid.T) ID { return idOf(rapid.IntRange(0, len(cards)).Draw(t, "")) })
	crewSize := rapid.IntRange(1, 24).Draw(t, "crew")
	for i := range cards {
		c := Card{ID: idOf(i), RoundTrip: time.Duration(rapid.IntRange(0, 50e6).Draw(t, "round trip"))}
		if rapid.Bool().Draw(t, "named") {
			c.Crew = crewOf(i, crewSize)
		}
		if rapid.Bool().Draw(t, "located") {
			c.Place = camp.Moved(rapid.Float64Range(0, 2000).Draw(t, "east"), 0)
		}
		c.Cell, c.Mates, c.Ties = rapid.Uint32Range(0, 5).Draw(t, "cell"), rapid.SliceOfN(someID, 0, 4).Draw(t, "mates"), rapid.SliceOfN(someID, 0, 2).Draw(t, "ties")
		c.Unreached = rapid.SliceOfN(someID, 0, 3).Draw(t, "unreached")
		cards[i] = c
	}
	return cards
}

func crewOf(i, size int) (crew []item.DeviceID) {
	for j := i / size * size; j < (i/size+1)*size; j++ {
		if j != i {
			crew = append(crew, idOf(j).Device())
		}
	}
	return crew
}

func indexOf(id ID) int { return int(id.Device()) - 1 }

// connected reports whether the pairs that work join all devices but a dead one.
func connected(seats []Seat, dead int, works func(i, j int) bool) bool {
	reached := []int{0}
	if dead == 0 {
		reached[0] = 1
	}
	for at := 0; at < len(reached); at++ {
		i := reached[at]
		for _, id := range slices.Concat(seats[i].Mates, seats[i].Ties) {
			if j := indexOf(id); j != dead && works(i, j) && !slices.Contains(reached, j) {
				reached = append(reached, j)
			}
		}
	}
	return len(reached) == len(seats) || dead >= 0 && len(reached) == len(seats)-1
}

func always(int, int) bool { return true }

func TestAnyCardsGiveABoundedConnectedGraphOnWhichBothEndsAgree(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seats := Choose(anyCards(t))
		for i, s := range seats {
			if len(s.Mates) > MaxMates || len(s.Ties) > MaxTies || s.Cell == 0 {
				t.Fatalf("%d has %v", i, s)
			}
			for j, other := range seats {
				mates, tied := slices.Contains(s.Mates, idOf(j)), slices.Contains(s.Ties, idOf(j))
				if mates != (i != j && s.Cell == other.Cell) || tied && s.Cell == other.Cell || tied != slices.Contains(other.Ties, idOf(i)) {
					t.Fatalf("%d has %v, and %d has %v", i, s, j, other)
				}
			}
		}
		if !connected(seats, -1, always) {
			t.Fatalf("not connected: %v", seats)
		}
	})
}

func crews(count, size int, named bool, metresApart float64) []Card {
	cards := make([]Card, count*size)
	for i := range cards {
		if cards[i].ID = idOf(i); named {
			cards[i].Crew = crewOf(i, size)
		}
		if metresApart > 0 {
			cards[i].Place = camp.Moved(float64(i/size)*metresApart, float64(i%size)*20)
		}
	}
	return cards
}

func seat(cards []Card) []Seat {
	seats := Choose(cards)
	for i := range cards {
		cards[i].Seat = seats[i]
	}
	return seats
}

func TestACellIsTheNamedCrewOrElseThoseWhoStandTogether(t *testing.T) {
	byRoundTrip := crews(4, 8, false, 0)
	for i := range byRoundTrip {
		byRoundTrip[i].RoundTrip = time.Duration(i/8)*10*time.Millisecond + time.Duration(i%8)*100*time.Microsecond
	}
	namedByOne := crews(4, 8, true, 0)
	for i := range namedByOne {
		if i%8 != 3 {
			namedByOne[i].Crew = nil
		}
	}
	for name, cards := range map[string][]Card{
		"named": crews(4, 8, true, 0), "named and mingled": crews(4, 8, true, 1), "named by one": namedByOne, "apart": crews(4, 8, false, 500), "by round trip": byRoundTrip,
	} {
		seats := Choose(cards)
		for i := range seats {
			for j := range seats {
				if (seats[i].Cell == seats[j].Cell) != (i/8 == j/8) {
					t.Fatalf("%s: %d is in cell %d, and %d in %d", name, i, seats[i].Cell, j, seats[j].Cell)
				}
			}
		}
	}
}

func TestNoSingleDeathPartsCrewsOfSix(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seats := Choose(crews(rapid.IntRange(2, 12).Draw(t, "crews"), rapid.IntRange(6, 8).Draw(t, "size"), true, rapid.Float64Range(0, 900).Draw(t, "apart")))
		for dead := range seats {
			if !connected(seats, dead, always) {
				t.Fatalf("without %d: %v", dead, seats)
			}
		}
	})
}

func TestNoiseInPositionsChangesNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cards := crews(rapid.IntRange(2, 8).Draw(t, "crews"), 6, rapid.Bool().Draw(t, "named"), 600)
		seat(cards)
		before := seat(cards)
		for i := range cards {
			cards[i].Place = cards[i].Place.Moved(rapid.Float64Range(-10, 10).Draw(t, "east"), rapid.Float64Range(-10, 10).Draw(t, "north"))
		}
		if after := Choose(cards); !reflect.DeepEqual(before, after) {
			t.Fatalf("%v became %v", before, after)
		}
	})
}

func TestPairsThatCannotReachEachOtherAreAvoided(t *testing.T) {
	cards := crews(3, 6, true, 0)
	works := func(i, j int) bool { return i/6+j/6 != 2 || i/6 == 1 } // the outer crews do not
	for i := range cards {
		for j := range cards {
			if !works(i, j) {
				cards[i].Unreached = append(cards[i].Unreached, idOf(j))
			}
		}
	}
	for i, s := range Choose(cards) {
		if slices.ContainsFunc(s.Ties, func(id ID) bool { return !works(i, indexOf(id)) }) {
			t.Errorf("%d is tied to %v", i, s.Ties)
		}
	}
}

func TestTwoDevicesWithOneNameAreMatesSoThatTheyNoticeEachOther(t *testing.T) {
	cards := crews(3, 6, true, 500)
	cards = append(cards, Card{ID: cards[17].ID + 1, Place: camp})
	if seats := Choose(cards); !slices.Contains(seats[18].Mates, cards[17].ID) {
		t.Errorf("the twin has %v", seats[18])
	}
}

func BenchmarkChooseAmong512(b *testing.B) {
	cards := crews(64, 8, true, 500)
	seat(cards)
	for b.Loop() {
		Choose(cards)
	}
}
