package cot

import (
	"fmt"
	"testing"
	"time"
)

// Bug 1701. A holder that has been away may have an earlier version of the lost disk than others have.
func TestARescuedWordGivesWayOnlyToALaterOneOfItsOwnLine(t *testing.T) {
	var said []Word
	for n := range 3 {
		e := New("house", "b-m-p-s-m", time.Unix(1_800_000_000+int64(n), 0))
		e.Detail("remarks").SetText(fmt.Sprint(n))
		w := WordOf(e, "ada", "")
		said = append(said, Listed("ada", w.Name, w.Type(), 100, uint64(n+1)))
	}
	words := said[2:]
	for n, holder := range []string{"bo", "cy"} {
		contentType, isNeeded := said[n].Rescued(7, words, holder)
		if words = append(words, Listed(holder, RescueName("ada", said[n].Name, uint64(n+1)), contentType, 100, 1)); !isNeeded {
			t.Fatalf("%s saves nothing", holder)
		}
		if _, isNeeded = said[n].Rescued(7, words, holder); isNeeded {
			t.Errorf("%s saves it twice", holder)
		}
	}
	if standing := Standing(words); len(standing) != 2 || standing[0].Says != said[2].Says || standing[1].Says != said[1].Says {
		t.Errorf("these stand: %+v", standing)
	}
}

func TestAClientsLaterWordReplacesEveryRescuedCopyIfOneHasAMeasuredAge(t *testing.T) {
	say := func(kind string, age time.Duration) Word {
		at := time.Now().Add(-age)
		w := WordOf(New("sos", kind, at), "ada", "crew").MadeAt(at, at).AsLatest()
		return Listed("ada", w.Name, w.Type(), 100, 1).Aged(age, true)
	}
	alarm, words := say("b-a-o-tbl", time.Minute), []Word{say("b-a-o-can", 0)}
	for i, holder := range []string{"bo", "cy"} {
		contentType, _ := alarm.Rescued(7, words, holder)
		isMeasured := i == 1
		words = append(words, Listed(holder, RescueName("ada", alarm.Name, 1), contentType, 100, 1).Aged(time.Minute, isMeasured))
		if first := Standing(words)[0]; (first.Kind == Ending) != isMeasured {
			t.Errorf("with %s's copy, %+v stands", holder, first)
		}
	}
}
