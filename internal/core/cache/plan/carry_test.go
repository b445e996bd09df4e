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

func TestAMemberThatMissedNamingsFollowsAPlanUnlessItWasStoppedAfterThem(t *testing.T) {
	for namings := range 5 {
		for _, stopped := range []bool{false, true} {
			r := newRally(t, 1, 0, 3)
			r.name(0, 1, 2)
			r.books[0].Give(r.now, CrewKeep, block, 0)
			r.run(10 * time.Second)
			r.away[2] = true
			for range namings {
				r.name(0, 1, 2)
				r.run(10 * time.Second)
			}
			followers := []int{0, 1, 2}
			if stopped {
				r.books[0].Withdraw(r.now, r.books[0].Plans()[0].ID)
				followers = nil
			}
			r.restartAll()
			r.away[2] = false
			r.run(settle)
			r.expect("after the return", followers...)
		}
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

func TestADeviceWhoseClockStoodJoinsTheCrewThatWasNamedMeanwhile(t *testing.T) {
	r := newRally(t, 1, 0, 3)
	r.name(1, 0)
	r.run(10 * time.Second)
	saved := r.books[0].Save(r.now)
	r.away[0] = true
	r.run(time.Minute)
	r.name(2, 0)
	r.run(time.Minute)

	// Its own time has not moved.
	b := r.books[0]
	b.Restore(r.now, saved)
	b.latest.at = r.now - 10*time.Second
	b.DoubtAge()
	r.restartAll()
	r.away[0] = false
	r.run(settle)
	r.expectCrews("after its return", "02", "1", "02")
}
