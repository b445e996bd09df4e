package client_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/testing/crewtest"
)

// Bug 3007.
func TestARetiredNameFindsNoLookAlike(t *testing.T) {
	crew, ada, _, owner := pairOf(t, nil)
	save := func(name string) client.Written {
		return must(owner.Put(t.Context(), name, []byte(name), client.WriteOptions{Wait: schema.MaxWait}))
	}
	order := crewtest.OrderFor("ada", composed, save(composed).Version)
	must(owner.Retire(t.Context(), ada.SignOrder(order)))
	save(decomposed)

	cy := crew.Add("cy", 1) // which has the order first, and so never lists the retired name
	reader := must(client.New(client.Config{URL: cy.URL}))
	must(reader.Retire(t.Context(), ada.SignOrder(order)))
	cy.MoveTo(0)
	read := func(name, until string) {
		for giveUp := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
			got, err := reader.Get(t.Context(), "ada", name, client.ReadOptions{})
			if err == nil && got.Name != name {
				t.Fatalf("%+q gave %+q", name, got.Name)
			} else if strings.Contains(fmt.Sprint(err), until) {
				return
			} else if time.Now().After(giveUp) {
				t.Fatalf("%+q gave %v", name, err)
			}
		}
	}
	read(decomposed, fmt.Sprint(nil))
	read(composed, "archived")
}
