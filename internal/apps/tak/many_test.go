package tak

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/cot"
	"example.com/cairn/internal/device/api/schema"
)

// sayApart stores a marker in so many words that know nothing of each other, as from phones at as many devices that were apart.
func (s *station) sayApart(count int, uid, remarks string) {
	e := must(cot.Parse([]byte(marker(uid, remarks, time.Now()))))
	for n := range count {
		word := cot.WordOf(e, s.name, fmt.Sprint("phone-", n)).Named(schema.SpareEventName("tak/"+uid, 2+n))
		must(s.api.Put(s.t.Context(), word.Name, e.Bytes(), client.WriteOptions{Type: word.Type(), Queue: true, Wait: client.NoWait}))
	}
}

// Bug 1437.
func TestAClientReplacesMoreWordsThanOneTypeCanName(t *testing.T) {
	const words = 20
	s := newStations(t, "ada", "bo")
	s[1].sayApart(words, "house", "GAS")
	merge(0, s...)
	crew := s[0].connectAs("Crew")
	crew.see("house", "GAS")
	crew.settle()
	for _, remarks := range []string{"AIRED", "CLEAR", "CLEAR", "SHUT"} {
		crew.say(s, marker("house", remarks, time.Now()))
		s[1].draws("house", remarks)
	}
	must(s[0].api.Delete(t.Context(), "tak/house", client.WriteOptions{Queue: true}))
	merge(0, s...)
	s[1].draws("house")
	for range 2 {
		crew.say(s, deletion("house", time.Now()))
		s[1].draws("house")
	}
	if fourth := must(s[0].api.Entry(t.Context(), "ada", schema.SpareEventName("tak/house", 4))); fourth.Version != 0 {
		t.Error("each edit takes more items")
	}
}

func TestAProgramReplacesMoreWordsThanOneTypeCanName(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[1].sayApart(20, "house", "GAS")
	merge(0, s...)
	later := time.Now().Truncate(time.Millisecond)
	for _, remarks := range []string{"AIRED", "CLEAR", "CLEAR", "SHUT"} {
		later = later.Add(time.Second)
		s[0].put("house", marker("house", remarks, later), later)
		merge(0, s...)
		s[1].draws("house", remarks)
	}
	must(s[0].api.Delete(t.Context(), "tak/house", client.WriteOptions{Queue: true}))
	merge(0, s...)
	s[1].draws("house")
}

// Bug 1437.
func TestAProgramsQueuedWritesReplaceMoreWordsThanOneTypeCanName(t *testing.T) {
	s := newStations(t, "ada", "bo")
	at := time.Now().Add(-time.Minute).Truncate(time.Millisecond)
	for _, uid := range []string{"house", "shed"} {
		s[0].put(uid, marker(uid, "NEW", at), at)
		s[1].sayApart(20, uid, "GAS")
	}
	merge(0, s...)
	s[0].MoveTo(1)
	at = time.Now().Truncate(time.Millisecond)
	for _, remarks := range []string{"FIRST", "LAST"} {
		at = at.Add(time.Second)
		s[0].put("house", marker("house", remarks, at), at)
	}
	s[0].put("shed", marker("shed", "AIRED", at), at)
	must(s[0].api.Delete(t.Context(), "tak/shed", client.WriteOptions{Queue: true, Wait: client.NoWait}))
	merge(0, s...)
	for _, station := range s {
		station.draws("house", "LAST")
		station.draws("shed")
	}
}

// Bug 3301. For some seconds after a start or a pause, a device that has just lost its neighbours refuses all reads.
func TestAPutReplacesWhatItsDeviceHasThoughThatIsCatchingUp(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[1].sayApart(1, "house", "GAS")
	merge(0, s...)
	s[0].stop()
	s[0].MoveTo(1)
	s[0].Stop()
	s[0].Start()
	at := time.Now().Truncate(time.Millisecond)
	s[0].put("house", marker("house", "AIRED", at), at)
	s[0].serve(nil)
	merge(0, s...)
	s[1].draws("house", "AIRED")
}

// Bug 1437.
func TestRemovingAnEventLeavesItInNoFurtherItem(t *testing.T) {
	s := newStations(t, "ada", "bo")
	for _, uid := range []string{"house", "shed"} {
		s[1].sayApart(20, uid, "GAS")
	}
	merge(0, s...)
	crew := s[0].connectAs("Crew")
	crew.see("house", "GAS")
	crew.settle()
	at := time.Now().Add(time.Millisecond).Truncate(time.Millisecond)
	s[0].put("shed", marker("shed", "AIRED", at), at)
	crew.say(s, marker("house", "AIRED", at))
	for _, uid := range []string{"house", "shed"} {
		further := schema.SpareEventName("tak/"+uid, 2)
		must(s[1].api.Get(t.Context(), "ada", further, client.ReadOptions{Wait: time.Minute}))
		must(s[0].api.Delete(t.Context(), "tak/"+uid, client.WriteOptions{Wait: time.Minute}))
		merge(0, s...)
		s[1].draws(uid)
		if got, err := s[1].api.Get(t.Context(), "ada", further, client.ReadOptions{}); !errors.Is(err, client.ErrDeleted) {
			t.Errorf("%q is read as %q, %v", further, got.Body, err)
		}

		s[0].put(uid, marker(uid, "AIRED", at), at)
		merge(0, s...)
		s[1].draws(uid, "AIRED")
	}
}

// Bug 1437. A crash has let only the first of the deletions reach the outbox, so the removal had no answer, and is repeated.
func TestARemovalThatACrashHasCutShortHidesItsEventAndItsRepeatEndsIt(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[1].sayApart(20, "house", "GAS")
	merge(0, s...)
	at, further := time.Now().Add(time.Millisecond).Truncate(time.Millisecond), schema.SpareEventName("tak/house", 2)
	s[0].put("house", marker("house", "AIRED", at), at)
	merge(0, s...)
	s[0].MoveTo(1)
	options := client.WriteOptions{Queue: true, Wait: client.NoWait}
	options.IdempotencyKey = must(s[0].api.Delete(t.Context(), "tak/house", options)).Queued.IdempotencyKey
	for _, w := range must(s[0].api.Outbox(t.Context()))[1:] {
		must(0, s[0].api.Discard(t.Context(), w.ID))
	}
	s[0].restart()
	merge(0, s...)
	s[1].draws("house")
	s[1].connect().see("house", "t-x-d-d")
	if must(s[1].api.Entry(t.Context(), "ada", further)).Deleted {
		t.Fatal("nothing was cut short")
	}

	must(s[0].api.Delete(t.Context(), "tak/house", options))
	merge(0, s...)
	if s[1].draws("house"); !must(s[1].api.Entry(t.Context(), "ada", further)).Deleted {
		t.Error("the further item outlasts the repeat")
	}
}

// Bug 1437. The house's removal is discarded, and the shed's only takes back a first write.
func TestAQueuedEditThatIsTakenBackWholeHidesNoWord(t *testing.T) {
	s := newStations(t, "ada", "bo")
	at := time.Now().Add(-time.Minute).Truncate(time.Millisecond)
	s[0].put("house", marker("house", "NEW", at), at)
	for _, uid := range []string{"house", "shed"} {
		s[1].sayApart(20, uid, "GAS")
	}
	merge(0, s...)
	s[0].MoveTo(1)
	at = time.Now().Add(time.Second).Truncate(time.Millisecond)
	for _, uid := range []string{"house", "shed"} {
		s[0].put(uid, marker(uid, "AIRED", at), at)
		must(s[0].api.Delete(t.Context(), "tak/"+uid, client.WriteOptions{Queue: true, Wait: client.NoWait}))
	}
	queued := must(s[0].api.Outbox(t.Context()))
	must(0, s[0].api.Discard(t.Context(), queued[slices.IndexFunc(queued, func(w client.QueuedWrite) bool { return w.Name == "tak/house" && w.Delete })].ID))
	merge(0, s...)
	for _, uid := range []string{"house", "shed"} {
		if further := must(s[0].api.Entry(t.Context(), "ada", schema.SpareEventName("tak/"+uid, 2))); further.Version != 0 {
			t.Errorf("%s has a further item of type %s", uid, further.Type)
		}
	}
}
