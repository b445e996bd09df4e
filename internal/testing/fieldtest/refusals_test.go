package fieldtest

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
)

// refusalOf returns how a write was refused, or nil if it was saved.
func (d *device) refusalOf(name, body string, options client.WriteOptions) *client.Error {
	_, err := d.goClient().Put(d.Context(), name, []byte(body), options)
	refusal, refused := errors.AsType[*client.Error](err)
	if !refused {
		d.check(err)
	}
	return refusal
}

func TestAWriteThatWillNotWaitIsToldSo(t *testing.T) {
	t.Parallel()
	f := newField(t)
	f.connect(0, [2]string{"ada", "bob"})
	ada, _ := f.addDevice("ada", "flood"), f.addDevice("bob", "flood")
	ada.saves("old", "x")
	for n := range 10 {
		for _, name := range []string{"old", fmt.Sprint("new", n)} {
			if refusal := ada.refusalOf(name, "y", client.WriteOptions{Wait: client.NoWait}); refusal == nil || refusal.Kind != client.ErrNotSaved || refusal.Reason != "no-time" {
				t.Errorf("%s: %v", name, refusal)
			}
		}
		time.Sleep(300 * time.Millisecond)
	}
	ada.readsAtOnce("ada/old", "x")
}

func TestAWriteJustAfterTheLinkHasGoneIsToldThatItIsAlone(t *testing.T) {
	t.Parallel()
	for _, wait := range []string{"1s", "2s", "5s"} {
		for _, bytes := range []int{10, 100_000} {
			t.Run(fmt.Sprint(wait, " ", bytes), func(t *testing.T) {
				t.Parallel()
				f := newField(t)
				f.connect(0, [2]string{"ada", "bob"}, [2]string{"ada", "cyd"}, [2]string{"bob", "cyd"})
				ada, _, _ := f.addDevice("ada", "flood"), f.addDevice("bob", "flood"), f.addDevice("cyd", "flood")
				ada.saves("photo", randomBody(100_000))
				f.connect(0, [2]string{"bob", "cyd"})
				for cut := time.Now(); time.Since(cut) < 12*time.Second; time.Sleep(100 * time.Millisecond) {
					began := time.Since(cut)
					if status, answer := ada.call("PUT", "/v1/items/me/photo?wait="+wait, randomBody(bytes)); status != http.StatusServiceUnavailable || !strings.Contains(answer, `"alone"`) {
						t.Errorf("%.1f s after the cut: %d %s", began.Seconds(), status, answer)
					}
				}
			})
		}
	}
}

// editKeyed writes as a program does that makes its own keys. Unless the date is empty, it is sent too, with a base.
func (d *device) editKeyed(name, body, ms string) (status int, answer string) {
	request, err := http.NewRequest("PUT", "http://"+schema.DefaultAddress+"/v1/items/me/"+name+"?wait=30s", strings.NewReader(body))
	d.check(err)
	request.Header.Set(schema.HeaderIdempotency, rand.Text())
	if ms != "" {
		request.Header.Set(schema.HeaderRepeatAfter, ms)
		request.Header.Set(schema.HeaderSentOver, fmt.Sprint(d.catalog(d.name)[name].Version))
	}
	response, err := d.client.Do(request)
	d.check(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	d.check(err)
	return response.StatusCode, string(text)
}

func TestAKeyWithNoDateIsToldWhatToAddAndThenFillsNoRoom(t *testing.T) {
	t.Parallel()
	f := newField(t)
	f.connect(0, [2]string{"ada", "bob"})
	ada, _ := f.addDevice("ada", "flood"), f.addWithBudget("bob", "1MB")
	body := randomBody(100_000)
	ada.saves("map", body)
	status, answer := ada.editKeyed("map", "undated", "")
	if ada.expectSaid(answer, schema.HeaderRepeatAfter); status != http.StatusPreconditionRequired {
		t.Errorf("it gets %d", status)
	}
	ada.readsAtOnce("ada/map", body)
	for n := range 30 { // three times the neighbour's budget
		if status, answer := ada.editKeyed("map", fmt.Sprint(n, body), "0"); status != http.StatusOK {
			t.Fatalf("edit %d gets %d %s", n, status, answer)
		}
	}
}

func TestWritesThatTheLostLinkHasStrandedDoNotPassForABusyRadio(t *testing.T) {
	t.Parallel()
	f := newField(t)
	f.connect(0, [2]string{"ada", "bob"})
	ada, _ := f.addDevice("ada", "flood"), f.addDevice("bob", "flood")
	ada.saves("note", "x")
	var stranded sync.WaitGroup
	defer stranded.Wait()
	for _, name := range numbered("photo", 20) {
		stranded.Go(func() { ada.call("PUT", "/v1/items/me/"+name+"?wait=25s", randomBody(100_000)) })
	}
	f.eventually("the first is saved", func() bool { return len(ada.catalog("ada")) > 1 })
	f.connect(0)
	for cut, n := time.Now(), 0; time.Since(cut) < 20*time.Second; n++ {
		began := time.Since(cut)
		name, body := []string{"note", "map", "photo19"}[n%3], randomBody([]int{10, 200_000}[n%2])
		if _, answer := ada.call("PUT", "/v1/items/me/"+name+"?wait=2s", body); !strings.Contains(answer, `"alone"`) {
			t.Errorf("%s, %.1f s after the cut: %s", name, began.Seconds(), answer)
		}
		time.Sleep(500 * time.Millisecond)
	}
}

func TestNoWriteIsToldThatItIsAloneWhileANeighbourCollects(t *testing.T) {
	t.Parallel()
	f := newField(t, "tc")
	f.connect(0, [2]string{"ada", "bob"})
	ada, _ := f.addDevice("ada", "flood"), f.addDevice("bob", "flood")
	ada.saves("note", "x")
	ada.inside(strings.Join(limit("radio0", "300000bit"), " "))
	var ahead sync.WaitGroup
	defer ahead.Wait()
	for _, name := range numbered("photo", 6) {
		ahead.Go(func() { ada.call("PUT", "/v1/items/me/"+name+"?wait=25s", randomBody(200_000)) })
	}
	for began, n := time.Now(), 0; time.Since(began) < 20*time.Second; n++ {
		if _, answer := ada.call("PUT", fmt.Sprint("/v1/items/me/map", n, "?wait=1s"), randomBody(100_000)); strings.Contains(answer, `"alone"`) {
			t.Errorf("after %.1f s: %s", time.Since(began).Seconds(), answer)
		}
		time.Sleep(200 * time.Millisecond)
	}
}
