package page_test

import (
	"testing"

	"example.com/cairn/client"
)

// search returns once the list has an answer.
func (b browser) search(words string) {
	b.t.Helper()
	b.await(`(document.querySelector("#view").replaceChildren(), location.hash = "#/items?search=` + words + `")`)
	b.await(`document.querySelector("#view ul")`)
}

func TestSearchFindsWordsInNotesAndSaysWhatItCouldNotRead(t *testing.T) {
	ada, bo := newPair(t)
	ada.put("block7/cellar", "Mrs Meyer needs INSULIN", client.WriteOptions{})
	ada.put("block7/photo", "\x89PNG", client.WriteOptions{Type: `image/png; caption="cracked wall"`})
	bo.MoveTo(1)
	must(ada.Put(t.Context(), "block8/attic", []byte("a wheelchair"), client.WriteOptions{Queue: true, Wait: client.NoWait}))
	b := ada.open("device")
	b.see("Incident")
	for words, name := range map[string]string{"insulin block7": "block7/cellar", "cracked": "block7/photo", "wheelchair": "block8/attic"} {
		if b.search(words); !b.holds(showing(name) + ` && document.querySelectorAll("li").length === 1`) {
			t.Fatalf("%q does not find just %s", words, name)
		}
	}
	b.search("oxygen")
	b.seeNo("not searched")

	ada.Stop()
	ada.Learn("cy", "block9/stairs", 1, 20)
	ada.Start()
	b.see("does not mean there is nothing", "The text of 1 item was not searched")
	b.look("unsearched")
}

func TestWaitingNotesAreInTheListAndOnTheMap(t *testing.T) {
	ada, bo := newPair(t)
	ada.put("gate", "open", at(0, -100))
	ada.put("well", "dry", at(-60, 0))
	bo.MoveTo(1)
	for name, options := range map[string]client.WriteOptions{"gas": at(0, 200), "gate": at(100, 0), "far": at(0, 900)} {
		options.Queue, options.Wait, options.Urgent = true, client.NoWait, name == "gas"
		must(ada.Put(t.Context(), name, []byte("keep out"), options))
	}
	b := ada.open("items")
	if b.see("well"); !b.holds(`document.querySelectorAll("li").length === 4 && document.querySelectorAll(".tag.queued").length === 3`) {
		t.Fatal("the list does not have each item once")
	}
	b.look("waiting")
	b.tap("Near")
	b.seeInOrder("Nearest first", "well", "gate", "gas")
	b.seeNo("far")
	b.tap("Urgent")
	b.await(showing("gas") + " && !" + showing("gate"))

	b.tap("Map")
	b.awaitAt(`.queued[aria-label="Urgent: gas"]`, 0, -160)
	b.awaitAt(`.queued[aria-label="File: gate"]`, 80, 0)
	b.tap("gate")
	b.await(`document.querySelector("li .tag.queued") && document.querySelectorAll(".marker").length === 3`)
	b.look("waiting-map")
}
