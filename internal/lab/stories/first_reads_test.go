package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
)

func TestAnIdleChannelIsNotCalledBusyAfterAStart(t *testing.T) {
	t.Parallel()
	for _, starting := range [][]int{{colleague}, {owner, backup, colleague}} {
		for after := time.Duration(0); after < 8*time.Second; after += time.Second {
			s := begin(t, crew(3, 100_000))
			s.Play(colleague, scenario.Kill, scenario.Wipe, scenario.Start)
			for _, device := range starting {
				s.Play(device, scenario.Kill, scenario.Start)
			}
			s.RunFor(after)
			s.Expect(s.Read(colleague, colleague, note), record.OK)
		}
	}
}
