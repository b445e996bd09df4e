package api

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
)

func TestADiscardSaysWhatItDropped(t *testing.T) {
	r, d := newScripted(t, Access{})
	queued := decode[schema.QueuedWrite](r.want(202, "PUT /v1/items/me/photo?queue=ok&wait=0", "wrong"))
	d.waiting.MayBeSaved = true
	dropped := decode[schema.QueuedWrite](r.want(200, fmt.Sprint("DELETE /v1/outbox/", queued.ID), "", "Prefer: return=representation"))
	if queued.MayBeSaved || !dropped.MayBeSaved || dropped.Name != "photo" || dropped.Bytes != 5 || dropped.State != schema.StateDiscarded {
		t.Errorf("queued %+v, dropped %+v", queued, dropped)
	}
}

func TestADeletionSaysWhetherWhatItDropsMayHaveLeft(t *testing.T) {
	for _, resent := range []bool{false, true} {
		r := loneDevice(t)
		after := map[bool]string{false: "0", true: "5000"}[resent]
		r.want(202, "PUT /v1/items/me/photo?queue=ok&wait=0", "x", "Idempotency-Key: k", "Cairn-Repeat-After-Ms: "+after)
		if deletion := decode[schema.QueuedWrite](r.want(202, "DELETE /v1/items/me/photo?queue=ok&wait=0", "")); deletion.DroppedMayBeSaved != resent {
			t.Errorf("resent %v: %+v", resent, deletion)
		}
	}
}

func TestOnlyAWriteThatRepeatsAVersionKeepsAnAge(t *testing.T) {
	r, d := newScripted(t, Access{})
	d.write = core.WriteResult{Outcome: writing.Saved, Version: 10}
	const put, same, age = "PUT /v1/items/me/victims", "Cairn-Same-As: 7", "Cairn-Age-Ms: 60000"
	r.want(200, put, "x", age)
	r.want(200, put, "x", same, age, "Cairn-Urgent: true")
	r.want(200, put, "x", same, age, "Cairn-Age-At-Least: true", "Idempotency-Key: k", "Cairn-Repeat-After-Ms: 1000")
	r.want(400, put, "x", same, "Cairn-Age-Ms: -1")
	r.want(400, put+"?queue=ok", "x", same, age)
	plain, restored, repeat := d.writes[0], d.writes[1], d.writes[2]
	if plain.Waited != 0 || restored.Waited != time.Minute || restored.Trust != history.WallClock || !item.IsUrgent(restored.Type) || item.SameAsOf(restored.Type).Version != 7 ||
		repeat.Waited != 61*time.Second || repeat.RepeatAfter != time.Second || repeat.Trust != history.SetBack {
		t.Errorf("the writes are %+v", d.writes)
	}
}

func TestOnlyAFollowUpThatNamesNoVersionRestsOnItsWaitingRecord(t *testing.T) {
	r, self := loneDevice(t), "ada"
	r.want(http.StatusAccepted, "PUT /v1/items/me/victims?queue=ok&wait=0", "two people")
	for _, c := range []struct {
		name, contentType string
		rests             bool
	}{
		{"victims/@" + self + "/evacuated", "text/plain", true},
		{"victims/@" + self + "/seen", "text/plain; about=7", false},
		{"victims/@other/evacuated", "text/plain", false},
		{"hazards/@" + self + "/cleared", "text/plain", false},
	} {
		got := decode[schema.QueuedWrite](r.want(http.StatusAccepted, "PUT /v1/items/me/"+c.name+"?queue=ok&wait=0", "x", "Content-Type: "+c.contentType))
		if got.Conditional != c.rests {
			t.Errorf("%+v is queued as %+v", c, got)
		}
	}
}

func TestAFollowUpThatNamesNoVersionDoesNotPassItsWaitingRecord(t *testing.T) {
	r := loneDevice(t)
	const put = "PUT /v1/items/me/victims/@ada/evacuated?wait=0"
	r.want(http.StatusAccepted, "PUT /v1/items/me/victims?queue=ok&wait=0", "two people")
	r.want(http.StatusConflict, put, "x")
	r.want(http.StatusServiceUnavailable, put, "x", "Content-Type: text/plain; about=7")
	r.want(http.StatusServiceUnavailable, put, "x", "Cairn-Same-As: 7", "Cairn-Age-Ms: 60000")
}
