package client_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/testing/crewtest"
	"example.com/cairn/internal/testing/longtest"
)

// Bug 3230. The crews mark a victim apart, and meet only after all have been off. By their clocks, one crew's night was an hour longer.
func TestMarksKeepTheirOrderOnEveryBoardAfterANightOff(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for _, c := range []struct{ first, second, want string }{{"found", "evacuated", "evacuated 0"}, {"evacuated", "found", "found 1"}} {
		t.Run(c.first, func(t *testing.T) {
			t.Parallel()
			crew := crewtest.New()
			t.Cleanup(crew.Close)
			devices := []*crewtest.Device{crew.Add("ada", 0), crew.Add("al", 0), crew.Add("bo", 0), crew.Add("bi", 0)}
			ada, bo := must(client.New(client.Config{URL: devices[0].URL})), must(client.New(client.Config{URL: devices[2].URL}))
			rowAt := func(reader *client.Client, marks int) client.Record {
				for giveUp := time.Now().Add(2 * time.Minute); time.Now().Before(giveUp); time.Sleep(50 * time.Millisecond) {
					if b, err := reader.Board(t.Context(), client.Selection{}, time.Second); err == nil && len(b.Records) == 1 && len(b.Records[0].FollowUps()) == marks {
						return b.Records[0]
					}
				}
				t.Fatalf("no board has had %d marks", marks)
				return client.Record{}
			}
			version := must(ada.Put(t.Context(), foundName, []byte("{}"), client.WriteOptions{Wait: time.Minute})).Version
			mark := func(writer *client.Client, status string) {
				must(writer.Put(t.Context(), foundName+"/@ada/"+status, nil, client.WriteOptions{Wait: time.Minute, Type: fmt.Sprint("text/plain; saw=0; about=", version)}))
			}
			rowAt(bo, 0)
			devices[2].MoveTo(1)
			devices[3].MoveTo(1)
			mark(bo, c.first)
			time.Sleep(5 * time.Second) // the least that they are apart
			mark(ada, c.second)
			for _, d := range devices {
				d.Stop()
			}
			for n, d := range devices {
				d.Skew = time.Duration(1+n/2) * time.Hour
				d.MoveTo(0)
				d.Start()
			}
			for name, reader := range map[string]*client.Client{"ada": ada, "bo": bo} {
				if row := rowAt(reader, 2); fmt.Sprint(row.Present.Status, " ", len(row.Disputes)) != c.want {
					t.Errorf("%s's board says %s, against %v", name, row.Present.Status, row.Disputes)
				}
			}
		})
	}
}
