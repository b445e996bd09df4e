package news

import (
	"testing"
	"time"

	"example.com/cairn/internal/model/wire"
)

// quotedInARow has the last two of a row of four hold a quote of the first that no digest explains. It returns on how many that stands later.
func quotedInARow(t *testing.T, change func(*air, *quote)) (standing int) {
	a := settled(t, 4, catalogOf(10), inChain)
	first := a.devices[0]
	q := quote{peer: first.self, theirs: told(first, 20), owners: allOwners, since: a.now - 45*time.Second, heardAt: a.now}
	q.theirs.digest[0]++
	change(a, &q)
	for _, d := range a.devices[2:] {
		d.noteQuote(a.now, owner.DeviceID, q, false) // whose teller has gone, and so cannot take it back
	}
	a.runFor(4 * time.Second)
	a.devices[1].answerQuotes(a.now, []quote{q})
	a.runFor(8 * time.Second)
	for _, d := range a.devices[2:] {
		standing += b2i(d.unexplained(a.now, d.hearsayOf(first.self)))
	}
	return standing
}

func TestAQuoteEndsWhereALaterStateOfItsDeviceIsIncluded(t *testing.T) {
	if standing := quotedInARow(t, func(*air, *quote) {}); standing > 0 {
		t.Errorf("it still stands on %d devices", standing)
	}
}

func TestAnAcquittalEndsNoQuoteThatMayHideNews(t *testing.T) {
	for name, change := range map[string]func(*air, *quote){
		"its teller's news does not cross": func(a *air, _ *quote) {
			a.blocked = func(from, to int, kind wire.Kind) bool {
				return inChain(from, to, kind) || to == 2 && kind == wire.Notices
			}
			a.announce(0, listing(0, 1000))
		},
		"the quote has more mass": func(_ *air, q *quote) { q.theirs.mass++ },
		"the quote is later": func(a *air, q *quote) {
			a.blocked = func(from, to int, kind wire.Kind) bool { return inChain(from, to, kind) || from == 0 }
			a.runFor(time.Second)
			q.heardAt = a.now
		},
		"the quote names a version that is lacking": func(a *air, q *quote) {
			q.witness = lateVersion{witness{key: 1, version: thisMorning}, a.now}
		},
	} {
		if standing := quotedInARow(t, change); standing < 2 {
			t.Errorf("%s: it stands on only %d devices", name, standing)
		}
	}
}

func TestAQuoteThatIsNotRenewedIsPassedOnOnlyIfItWasCauseForDoubt(t *testing.T) {
	for age, want := range map[time.Duration]int{quoteAfter: 0, doubtAfter + time.Second: 1} {
		a := settled(t, 2, catalogOf(10), nil)
		a.runFor(time.Minute)
		d := a.devices[0]
		q := quote{peer: owner.DeviceID, theirs: told(d, 20), owners: allOwners, since: a.now - age, heardAt: a.now}
		q.theirs.mass++
		d.noteQuote(a.now, a.devices[1].self, q, false)
		d.alarm.take(a.now, 0, a.now)
		if soon, later := len(d.quotes(a.now+time.Second)), len(d.quotes(a.now+quoteAfter)); soon != 1 || later != want {
			t.Errorf("one that came %v old is in %d states at first, and in %d later", age, soon, later)
		}
	}
}
