package tak

import (
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/testing/crewtest"
)

// Bug 3008.
func TestARetiredPackageIsNotCalledUnknown(t *testing.T) {
	s := newStations(t, "ada", "bo")
	photo := packageOf(1000)
	hash := hashOf([]byte(photo))
	content := s[1].url("sync/content?hash=" + hash)
	ask("POST", s[0].url("sync/missionupload"), form(photo))
	eventually(t, "bo has it", func() bool { return ask("GET", content, "") == "200 "+photo })
	name := packagePrefix + hash + "/p.zip"
	order := crewtest.OrderFor("ada", name, must(s[1].api.Entry(t.Context(), "ada", name)).Version)
	must(s[1].api.Retire(t.Context(), s[1].SignOrder(order)))
	if got := ask("GET", content, ""); !strings.HasPrefix(got, "503") {
		t.Errorf("with no base in reach, a download gets %.100q", got)
	}
	if got := ask("GET", s[1].url("sync/missionquery?hash="+hash), ""); !strings.HasPrefix(got, "404") {
		t.Errorf("a phone is not told to upload it: %.100q", got)
	}
}

// Bug 3302.
func TestRetiredChatIsNotCalledMissing(t *testing.T) {
	s := newStations(t, "ada", "bo", "cy")
	s[2].MoveTo(1)
	s[0].connect().say(s[:2], chatText(0, ""))
	log := s[0].chatLogs()[0]
	s[2].learnOf(log)
	s[2].connect().hear("Chat from")
	order := crewtest.OrderFor("ada", log.Name, log.Version)
	must(s[2].api.Retire(t.Context(), s[2].SignOrder(order)))
	eventually(t, "a new client is told of nothing", func() bool {
		late := s[2].connect()
		defer late.conn.Close()
		time.Sleep(2 * time.Second)
		return len(late.about(noticeMark)) == 0
	})
}
