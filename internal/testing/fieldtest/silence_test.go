package fieldtest

import (
	"net/http"
	"strings"
	"testing"
)

func TestNoReadBlamesABusyRadioOnceTheLinkHasGone(t *testing.T) {
	t.Parallel()
	f := newField(t)
	f.connect(0, [2]string{"ada", "bob"}, [2]string{"ada", "cyd"}, [2]string{"bob", "cyd"})
	ada, bob, _ := f.addDevice("ada", "flood"), f.addDevice("bob", "flood"), f.addDevice("cyd", "flood")
	f.eventually("they form a group", func() bool { return len(ada.status().Group) == 3 })
	f.run("ip", "netns", "exec", f.air, "nft", `insert rule bridge air carry oifname "ada" meta length > 1000 drop`)
	bob.saves("photo", randomBody(3000))
	f.eventually("ada knows a holder, whose pieces do not get through", func() bool {
		_, answer := ada.call("GET", "/v1/items/bob/photo?min=0&wait=0", "")
		return strings.Contains(answer, "channel-busy")
	})

	f.connect(0, [2]string{"bob", "cyd"})
	for _, wait := range []string{"5s", "0", "2s", "0"} {
		if status, answer := ada.call("GET", "/v1/items/bob/photo?min=0&wait="+wait, ""); status != http.StatusServiceUnavailable || !strings.Contains(answer, "no-holder") {
			t.Errorf("a read that waits %s: %d %.200s", wait, status, answer)
		}
	}
}
