package plan

import (
	"testing"
	"time"
)

func TestAStoppedPlanStaysStoppedThroughNamingsThatAMemberMissed(t *testing.T) {
	for namings := range 5 {
		r := newRally(t, 1, 0, 3)
		r.name(0, 1, 2)
		p, _ := r.books[0].Give(r.now, CrewKeep, block, 0)
		r.run(10 * time.Second)
		r.away[2] = true
		r.books[0].Withdraw(r.now, p.ID)
		for range namings {
			r.name(0, 1, 2)
			r.run(10 * time.Second)
		}
		r.away[2] = false
		r.run(settle)
		r.expect("after the return")
	}
}

func TestOneWhoHasLeftItsCrewBringsNoPlanToALargerOne(t *testing.T) {
	for name, leave := range map[string]func(*rally){"by itself": func(r *rally) { r.name(3) }, "dropped": func(r *rally) { r.name(4, 5) }} {
		r := newRally(t, 1, 0, 6)
		r.name(3, 4, 5)
		r.books[3].Give(r.now, CrewKeep, block, 0)
		r.run(10 * time.Second)
		leave(r)
		r.run(10 * time.Second)
		r.name(0, 1, 2, 3)
		r.run(settle)
		r.expect(name, 4, 5)
	}
}

func TestASpareTakesUpThePlanThatItsLostDeviceGave(t *testing.T) {
	r := newRally(t, 1, 0, 2)
	r.name(0, 1)
	r.books[0].Give(r.now, CrewKeep, block, 0)
	r.run(10 * time.Second)
	r.books[0] = New(r.books[0].Config)
	r.run(settle)
	r.expect("after the replacement", 0, 1)
}
