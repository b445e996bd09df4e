package order_test

import (
	"testing"
	"time"

	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/model/item"
)

func TestANewWriteErasesNoTwinsVersionThatSeemsLater(t *testing.T) {
	const s = time.Second
	run := order.Run{ID: 1}
	for _, c := range []struct {
		sent, tipAt time.Duration
		guess       time.Duration
		want        order.Verdict
	}{
		{10 * s, 9 * s, 0, order.Over},
		{10 * s, 11 * s, 0, order.Beside},
		{10 * s, 13 * s, 0, order.Superseded},
		{s / 2, s, 0, order.Beside},               // bug 1332
		{10 * s, 13 * s, time.Hour, order.Beside}, // bug 803
		{10 * s, -5 * time.Hour, 6 * time.Hour, order.Beside},
		{10 * s, -5 * time.Hour, time.Hour, order.Over},
	} {
		ticket := order.Admit(run, order.Try{Arrived: c.sent}, order.Tip{}, order.Ticket{})
		tip := order.Tip{Version: 8, Commit: &item.Commit{Version: 8, Mark: 2}, At: c.tipAt, Guess: c.guess, Latest: c.tipAt + c.guess}
		if got := order.Judge(run, order.Write{Mark: 1, Ticket: ticket, Since: order.Unknown}, tip); got != c.want {
			t.Errorf("%+v: the verdict is %d", c, got)
		}
	}
}

func TestAVersionThatWasOnTheDiskAtTheStartIsNoTwins(t *testing.T) {
	run := order.Run{ID: 1}
	ticket := order.Admit(run, order.Try{Arrived: 10 * time.Second}, order.Tip{}, order.Ticket{})
	tip := order.Tip{Version: 8, Commit: &item.Commit{Version: 8, Mark: 2}, Guess: time.Hour, Latest: run.Began}
	if got := order.Judge(run, order.Write{Mark: 1, Ticket: ticket, Since: order.Unknown}, tip); got != order.Over {
		t.Errorf("the verdict is %d", got)
	}
}
