package claims

import (
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/testing/knownbug"
)

// followingRow has a claim on all owners. One device is told by a teller that has got Ada's lot, which never comes.
// The first hears the subject until it leaves. Each second, check is told for how long the subject has been gone.
func followingRow(follower int, leavesAfter time.Duration, check func(r *row, gone time.Duration)) {
	const teller item.DeviceID = 200
	r := newRow(5)
	first, d := r.devices[0], r.devices[follower]
	first.beyond[holder] = All()
	for _, each := range r.devices {
		each.beyond[each.id-1], each.beyond[each.id+1] = All(), All()
	}
	r.run(MakeAfter + span)
	for r.now < start+leavesAfter+3*time.Minute {
		if r.now >= start+leavesAfter {
			first.gaps = nil
		}
		for _, c := range d.Open(r.now) {
			c.Lacking = InLots(allLots &^ (1 << LotOf(ada)))
			d.Hear(r.now, Teller{ID: teller, At: r.now}, c)
		}
		d.Renew(r.now, teller, 6*time.Second)
		r.run(time.Second)
		check(r, r.now-start-leavesAfter)
	}
}

// The subject leaves before its claim is ripe.
func TestATellerKeepsNoOwnerInDoubtWhoseNewsItLacks(t *testing.T) {
	judge := knownbug.Always(t, 3661, `whose news no teller has$`)
	followingRow(2, 32*time.Second, func(r *row, gone time.Duration) {
		if gone == 2*time.Minute && r.devices[0].doubted(r.now).Has(bo) {
			judge.Errorf("%v after the subject has left, the first doubts an owner whose news no teller has", gone)
		}
	})
}

func TestTheEndOfAClaimLiftsNoDoubtThatATellerKeeps(t *testing.T) {
	judge := knownbug.Always(t, 3663, `would serve Ada's items$`)
	followingRow(4, 70*time.Second, func(r *row, gone time.Duration) {
		if gone > 0 && !r.devices[0].doubted(r.now).Has(ada) {
			judge.Errorf("%v after the subject has left, the first would serve Ada's items", gone)
		}
	})
}
