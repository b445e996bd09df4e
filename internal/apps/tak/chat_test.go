package tak

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/testing/knownbug"
)

func TestChatDoesNotTakeAnItemForEachMessage(t *testing.T) {
	const messages = 12
	s := newStations(t, "ada", "bo")
	var texts []string
	for i := range messages {
		texts = append(texts, eventText(fmt.Sprintf("GeoChat.crew.%02d", i), "b-t-f", time.Now(), "<remarks>hello</remarks>"))
	}
	s[0].connect().say(s, texts...)
	late := s[1].connect()
	eventually(t, "a later client has them all", func() bool { return len(late.about("GeoChat.crew.")) >= messages })
	if judge := knownbug.Always(t, 1387, "^they take 12 items$"); len(s[1].items()) >= messages {
		judge.Errorf("they take %d items", len(s[1].items()))
	}
}
