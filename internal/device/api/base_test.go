package api

import (
	"fmt"
	"testing"

	"example.com/cairn/internal/device/api/schema"
)

const (
	putNote     = "PUT /v1/items/me/note?wait=1m"
	isFirstTry  = "Cairn-Repeat-After-Ms: 0"
	listTheNote = "GET /v1/items?owner=me&name=note"
)

func deviceWithNeighbour(t *testing.T) rig {
	adaEnd, boEnd := newCable()
	adaEnd.plugged.Store(true)
	ada, _ := runDevice(t, "ada", adaEnd)
	runDevice(t, "bo", boEnd)
	ada.awaitNeighbour()
	return ada
}

func TestAKeyedWriteOverAnItemMustNameWhatItReplaces(t *testing.T) { // bug 1215
	t.Parallel()
	ada := deviceWithNeighbour(t)
	first := decode[schema.Saved](ada.want(201, putNote, "not searched", "Idempotency-Key: a", isFirstTry))
	if again := decode[schema.Saved](ada.want(201, putNote, "not searched", "Idempotency-Key: a", isFirstTry)); again != first {
		t.Errorf("the repeat of %+v gets %+v", first, again)
	}
	for _, request := range []string{putNote, putNote + "&queue=ok", "DELETE /v1/items/me/note"} {
		for _, more := range [][]string{{isFirstTry}, {"Cairn-Repeat-After-Ms: 900"}, {isFirstTry, "If-Match: *"}, {isFirstTry, "Cairn-Tip-Ms: 1"}} {
			if e := decode[schema.Error](ada.want(428, request, "", append(more, "Idempotency-Key: b")...)); e.Error != schema.BaseRequired {
				t.Errorf("%s with %q gets %+v", request, more, e)
			}
		}
	}
	ada.want(200, putNote, "empty") // which has no key
	listing := decode[schema.Listing](ada.want(200, listTheNote, ""))
	ada.want(200, putNote, "2 trapped", "Idempotency-Key: b", isFirstTry, fmt.Sprint("Cairn-Sent-Over: ", listing.Tip), fmt.Sprint("Cairn-Tip-Ms: ", listing.TipMs))
	if listed := decode[schema.Listing](ada.want(200, listTheNote, "")).Items[0]; listed.Displaced {
		t.Errorf("it is listed as %+v", listed)
	}
}

func TestAWriteWhoseBaseLacksTheLatestKeepsThatAndSaysSo(t *testing.T) { // bug 1214
	t.Parallel()
	ada := deviceWithNeighbour(t)
	base := decode[schema.Saved](ada.want(201, putNote, "not searched")).Version
	for _, base := range []uint64{base, 0} {
		correction := decode[schema.Saved](ada.want(200, putNote, "2 trapped"))
		held := decode[schema.Saved](ada.want(200, putNote, "empty", fmt.Sprint("Idempotency-Key: over-", base), isFirstTry, fmt.Sprint("Cairn-Sent-Over: ", base)))
		listed := decode[schema.Listing](ada.want(200, listTheNote, "")).Items[0]
		if correction.Conflict || !held.Conflict || !listed.Conflict {
			t.Errorf("after %+v and %+v it is listed as %+v", correction, held, listed)
		}
	}
}
