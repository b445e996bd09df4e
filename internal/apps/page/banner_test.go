package page_test

import (
	"testing"

	"example.com/cairn/client"
)

// Bug 3063.
func TestAnUrgentStatusLeavesTheBannerWithItsHazard(t *testing.T) {
	ada, bo := newPair(t)
	const hazard, inBanner = "records/hazard/gas", `document.querySelector("#banner").innerText.includes("Urgent")`
	b := bo.open("items")
	for _, end := range []func(){
		func() { ada.put(hazard+"/@ada/cleared", "", about(ada.get(hazard).Version)) },
		func() { must(ada.Delete(t.Context(), hazard, client.WriteOptions{Wait: patience})) },
	} {
		ada.save(hazard, "{}", at(0, 100))
		urgent := about(ada.get(hazard).Version)
		urgent.Urgent = true
		ada.put(hazard+"/@ada/active", "it is getting worse", urgent)
		b.await(inBanner)
		end()
		b.await("!" + inBanner)
		for _, name := range []string{hazard + "/@ada/cleared", hazard + "/@ada/active", hazard} {
			ada.Delete(t.Context(), name, client.WriteOptions{Wait: patience}) // some are gone already
		}
	}
}
