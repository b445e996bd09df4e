package cot

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/cairn/internal/model/item"
)

// Devices write over all that they have, by any clock, and pass on single items. The model keeps whole sets of what each word had seen.
func TestJustTheWordsThatNobodyHasReplacedStand(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type version struct {
			Word
			number int
		}
		devices := make([]map[string]version, rapid.IntRange(2, 12).Draw(t, "devices"))
		for i := range devices {
			devices[i] = map[string]version{}
		}
		wordsOf := func(items map[string]version) (words []Word) {
			for _, owner := range slices.Sorted(maps.Keys(items)) {
				words = append(words, items[owner].Word)
			}
			return words
		}
		latest, seen, anyDevice := map[string]version{}, map[int]bool{}, rapid.IntRange(0, len(devices)-1)
		for number := range rapid.IntRange(1, 60).Draw(t, "steps") {
			i := anyDevice.Draw(t, "device")
			if rapid.Bool().Draw(t, "hears") {
				for owner, v := range devices[anyDevice.Draw(t, "from")] {
					if had, has := devices[i][owner]; !has || v.number > had.number {
						devices[i][owner] = v
					}
				}
				continue
			}
			e := New("gate", rapid.SampledFrom([]string{"b-m-p-s-m", "b-a-o-tbl"}).Draw(t, "type"), time.Unix(rapid.Int64Range(1, 5).Draw(t, "time"), 0))
			e.Detail("remarks").SetText(fmt.Sprint(number))
			w := WordOf(e, fmt.Sprint(i), "").Replacing(wordsOf(devices[i]), func(Word) bool { return true })
			for _, v := range devices[i] {
				seen[v.number] = true
			}
			latest[w.Owner] = version{Listed(w.Owner, w.Name, w.Type(), 100, uint64(number+1)), number}
			devices[i][w.Owner] = latest[w.Owner]
		}
		standing := Standing(wordsOf(latest))
		for _, v := range latest {
			if slices.ContainsFunc(standing, v.Is) == seen[v.number] || !seen[v.number] && v.Kind == Emergency && standing[0].Kind != Emergency {
				t.Fatalf("%+v was seen: %v, and there stand %+v", v, seen[v.number], standing)
			}
		}
		if other := Standing(rapid.Permutation(wordsOf(latest)).Draw(t, "order")); !slices.EqualFunc(standing, other, Word.Is) {
			t.Fatalf("in another order there stand %+v, not %+v", other, standing)
		}
	})
}

// Bug 1361 too.
func TestMoreDevicesThanATypeCanNameEditInTurn(t *testing.T) {
	var words []Word
	for i := range 200 {
		e := New("gate", "b-m-p-s-m", time.Unix(int64(i+1), 0))
		e.Detail("remarks").SetText(fmt.Sprint(i))
		w := WordOf(e, fmt.Sprint(i%40), "phone").MadeAt(time.Unix(1<<(i%25), 0), time.Unix(0, 0)).Replacing(words, func(Word) bool { return true })
		words = slices.DeleteFunc(words, func(old Word) bool { return old.Owner == w.Owner })
		words = append(words, Listed(w.Owner, w.Name, w.Type(), 100, 1))
		if standing := Standing(words); len(item.MarkUrgent(w.Type())) > item.MaxGivenTypeBytes || len(standing) != 1 || standing[0].Owner != w.Owner {
			t.Fatalf("after %d edits there stand %+v", i, standing)
		}
	}
}

// Bug 1298. A phone cancels at ada, has its clock put back, and raises an emergency at bo a minute later.
func TestTwoClocksThatErrAlikeEndNoLaterEmergency(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	word := func(owner, kind string, byPhone, byDevice, waited, age time.Duration) Word {
		w := WordOf(New("sos", kind, now.Add(byPhone)), owner, "phone").MadeAt(now.Add(byDevice), now.Add(byDevice)).AsLatest()
		w.Waited = waited
		return Listed(w.Owner, w.Name, w.Type(), 100, 1).Aged(age, true)
	}
	stands := func(adaAhead, cancelledAgo, waited time.Duration) bool {
		return Standing([]Word{word("ada", "b-a-o-can", time.Hour, adaAhead, 0, cancelledAgo), word("bo", "b-a-o-tbl", time.Minute, time.Minute, waited, time.Minute)})[0].Kind == Emergency
	}
	if !stands(0, 2*time.Minute, 0) || !stands(0, time.Minute, 0) {
		t.Error("the phone's clock alone has ended it")
	}
	if !stands(time.Hour, 2*time.Minute, 0) {
		t.Error("two wrong clocks have ended it")
	}
	if stands(time.Hour, 0, 0) || stands(time.Hour, 2*time.Minute, time.Hour) {
		t.Error("a later cancellation has not ended it")
	}
	if !stands(time.Hour, time.Minute+2*time.Second, 0) || !stands(time.Hour, time.Minute-3*time.Second, 0) {
		t.Error("two wrong clocks have ended it within the ages' error")
	}
}

// Bugs 1298 and 1499. One phone speaks at any device, by any clock, and others at that device edit what they have. No device hears another.
func TestAcrossSplitsAPhonesWordGoesOnlyForItsLaterOneAndThenStaysGone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type said struct {
			Word
			device int
			at     time.Duration
		}
		start, isRight := time.Unix(1_800_000_000, 0), rapid.Bool().Draw(t, "clocks are right")
		wrong := rapid.SampledFrom([]time.Duration{-time.Hour, 0, time.Hour})
		var now time.Duration
		var own []said
		items := map[[2]string]said{}
		for number := range rapid.IntRange(2, 16).Draw(t, "words") {
			now += rapid.SampledFrom([]time.Duration{time.Second, 10 * time.Second}).Draw(t, "pause")
			device, client := rapid.IntRange(0, 2).Draw(t, "device"), rapid.IntRange(0, 3).Draw(t, "client")
			byPhone, byDevice := start.Add(now), start.Add(now)
			if !isRight {
				byPhone, byDevice = byPhone.Add(wrong.Draw(t, "phone")), byDevice.Add(wrong.Draw(t, "its device"))
			}
			e := New("gate", "b-m-p-s-m", byPhone)
			e.Detail("remarks").SetText(fmt.Sprint(number))
			var here []Word
			for _, item := range items {
				if item.device == device {
					here = append(here, item.Word)
				}
			}
			all := func(Word) bool { return true }
			w := WordOf(e, fmt.Sprint(device), fmt.Sprint(client)).MadeAt(byDevice, byDevice).AsLatest()
			first := w.InFreeItem(here, all, nil).Replacing(here, all)
			for _, w := range append(w.Further(first, here, all, nil), first) {
				items[[2]string{w.Owner, w.Name}] = said{Listed(w.Owner, w.Name, w.Type(), 100, uint64(number+1)), device, now}
			}
			own = append(own, said{first, device, now})
		}
		areMeasured := rapid.Bool().Draw(t, "ages are measured")
		var merged []Word
		for _, item := range items {
			off := time.Duration(rapid.Int64Range(-1900, 1900).Draw(t, "error of age")) * time.Millisecond
			merged = append(merged, item.Aged(now-item.at+off, areMeasured))
		}
		standing := Standing(merged)
		for _, w := range own {
			later := func(after time.Duration, is func(said) bool) bool {
				return slices.ContainsFunc(own, func(other said) bool { return other.at > w.at+after && is(other) })
			}
			isEditedHere := later(0, func(other said) bool { return other.device == w.device })
			mayGo := isEditedHere || areMeasured && later(0, func(other said) bool { return other.client == w.client })
			mustGo := isEditedHere || isRight && areMeasured && later(2*closeAges, func(other said) bool { return other.client == w.client })
			if stands := slices.ContainsFunc(standing, func(s Word) bool { return s.Says == w.Says }); stands && mustGo || !stands && !mayGo {
				t.Fatalf("it is %v that %+v stands", stands, w)
			}
		}
	})
}
