package page_test

import (
	"strings"
	"testing"

	"example.com/cairn/client"
)

func TestARecordsLongNumbersAreShownAndKeptAsWritten(t *testing.T) { // bug 1355
	ada, _ := newPair(t)
	const others = `"wristband":16141183638984196173,"dose":[1.50,1e400],"__proto__":"a \"12\" 1.0"`
	ada.put("records/victim/7", `{"people":2,`+others+"}", client.WriteOptions{Type: "application/json"})
	ada.open("item?owner=ada&name=records/victim/7").see("16141183638984196173")
	b := ada.open("edit?name=records/victim/7")
	b.seeValue("#people", "2")
	b.fill("#sector", "B")
	b.saveAndFind(ada, "records/victim/7")
	if got := string(ada.get("records/victim/7").Body); !strings.Contains(got, others) || !strings.Contains(got, `"sector":"B"`) {
		t.Errorf("the record is now %s", got)
	}
}

func TestAFeaturesLongNumberIsShownOnItsCardAsWritten(t *testing.T) { // bug 1355
	ada, _ := newPair(t)
	ada.save("west", layerOf(house(-100, 0, 40, `"name":"School","damage":"No damage","parcel":16141183638984196173`)), client.WriteOptions{})
	b := ada.open(atStart)
	b.seeColour(-80, 0, undamaged)
	b.tapMap(-80, 0)
	b.see("School", "16141183638984196173")
	b.look("long-number")
}
